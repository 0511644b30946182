"""A mirror's target has no room for a file of 80 MiB. The mirror must wait for room, and not send the file again and
again: that fills the link between the sites. With `control` the target has room. It takes about 15 s.
"""

import os
import sys
import time

from lib.harness import MIB, check, judge, wait_for
from lib.two_sites import Site


@check
def main():
    east, west = Site(), Site({"storage.capacity": "256MiB" if "control" in sys.argv else "64MiB"})
    east.put("videos/1", os.urandom(80 * MIB))

    def received_bytes():
        with open("/proc/net/dev") as devices:
            return next(int(line.split()[1]) for line in devices if line.split()[0] == "lo:")

    east.spawn("mirror.log", east.binary, "mirror", "", "--endpoint", east.url, "--to", west.url)
    wait_for("an end", lambda: "is full" in (east.dir / "mirror.log").read_text() or west.has("videos/1"), 60)
    before = received_bytes()
    time.sleep(10)
    moved_mib = (received_bytes() - before) // MIB
    return judge(moved_mib < 80, f"after its first attempt, the mirror read and sent {moved_mib} MiB in ten seconds")
