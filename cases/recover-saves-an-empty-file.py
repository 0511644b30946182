#!/usr/bin/env python3
"""While a node is stopped, a document is moved over a key of another range, and its old name is used again. That range then
loses its other two disks. `recover` finds both names taken, so it must save the document in a file.
`control` leaves the old name free, which then gets the document. It takes about three minutes.
"""

import itertools
import re
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, require, wait_for


def two_ranges(fleet):
    """Two that share one node, once placement has come to rest."""
    before = [route[:3] for route in fleet.routes()]
    time.sleep(8)
    ranges = [route[:3] for route in fleet.routes()]
    pairs = itertools.combinations((it for it in ranges if it[0] and len(it[2]) == 3), 2)
    return ranges == before and next((pair for pair in pairs if len(set(pair[0][2]) & set(pair[1][2])) == 1), None)


@check
def main():
    fleet = Fleet(settings={"range.max_size": "1MiB"})
    fleet.add(4, 5, 6)
    fleet.healthy()
    fleet.fill((f"k{n:03}" for n in range(150)), 150_000)
    sound, doomed = wait_for("two ranges that share one node", lambda: two_ranges(fleet), 120)
    fleet.command("repair", "pause")
    (survivor,), lost = set(sound[2]) & set(doomed[2]), set(doomed[2]) - set(sound[2])
    old, new = sound[0] + "/draft", doomed[0] + "/final"
    document = fleet.fill([old, new], 20_000)[old]
    fleet.command("verify")
    fleet.stop(survivor)
    fleet.command("mv", "--force", old, new)
    if "control" not in sys.argv:
        fleet.fill([old], 100)
    fleet.kill(*lost)
    fleet.erase(*lost)
    fleet.start(survivor)
    time.sleep(10)
    preview = fleet.tool("recover")[1]
    code = re.search(r"--accept-data-loss (\w+)", preview)
    require(code, preview)
    status, said = fleet.tool("recover", "--accept-data-loss", code[1])
    require(status == 0, said)
    files = [path.read_bytes() for path in fleet.dir.glob("oncekv-recovered-*")]
    is_kept = document in files + [fleet.ask("GET", kv(key)).body for key in (old, new)]
    sizes = [len(file) for file in files]
    return judge(is_kept, f"the document is {'kept' if is_kept else 'gone'}, and the saved files have {sizes} bytes")
