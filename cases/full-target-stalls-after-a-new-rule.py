"""Deletes at the source and `--install-now` free a mirror's full target, even if a rule has changed (docs/mirror.md).

control: no rule changes.
"""

import random
import sys
import time

from lib.cluster import kv
from lib.harness import MIB, check, judge, wait_for
from lib.two_sites import Site


@check
def main():
    east, west = Site(), Site({"storage.capacity": "64MiB"})
    east.s3_must("PUT", "/docs")
    mirror = ("mirror", "", "--endpoint", east.url, "--to", west.url)
    east.must(*mirror, "--once")
    east.spawn("mirror.log", east.binary, *mirror)
    for number in range(240):
        east.put(f"v/{number}", random.randbytes(MIB // 4))
    wait_for("a full target", lambda: "is full" in (east.dir / "mirror.log").read_text(), 60)
    # They take the room that is too small for a large one.
    for number in range(400):
        east.put(f"s/{number}", random.randbytes(8000))
    time.sleep(5)
    if "control" not in sys.argv:
        east.must("rule", "set", "trash/", "--expire", "7d")
        time.sleep(3)
    for number in range(240):
        east.ask("DELETE", kv(f"v/{number}"))
    east.put("last", b"1")
    end = time.monotonic() + 20
    while not west.has("last") and time.monotonic() < end:
        east.tool(*mirror, "--install-now")
        time.sleep(2)
    return judge(west.has("last"), f"the target has {len(west.scan(prefix='v/'))} values that the source has deleted")
