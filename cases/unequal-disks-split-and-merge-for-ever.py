"""Three nodes have the default settings, and n3's disk is a sixteenth of the others'. Clients put 24 MB and stop. The
ranges must then come to rest: docs/placement.md merges only ranges that together are under a quarter of
`range.max_size`, and steady data "come to rest". It fails if, from 70 to 140 s after the last put, ranges both merge
and split again. `control` gives all three the same capacity. It takes about 150 s.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet(
        settings={"storage.capacity": "2GiB"}, each={} if "control" in sys.argv else {3: {"storage.capacity": "128MiB"}}
    )
    cluster.fill((f"k{n:04}" for n in range(600)), size=40_000)
    time.sleep(70)
    bounds = lambda: {route[0] for route in cluster.routes(node=1)}
    last, merges, splits, end = bounds(), 0, 0, time.time() + 70
    while time.time() < end:
        now = bounds() or last
        merges, splits, last = merges + len(last - now), splits + len(now - last), now
        time.sleep(0.1)
    figure = f"with no request for over a minute, ranges merged {merges} times and split {splits} times in 70 s"
    require(not (merges and splits), figure)
    return figure
