"""A zone returns and catches up, and the p99 of saves must stay within 25 ms, or 1.5 times what it was without the zone.

Six nodes, whose disks are two thirds busy. The zone is away for 27 s. The 25 ms are for REAL_DISKS=1, since a modelled
drive of this speed has a p99 of 60 by itself. The control keeps the zone away.
"""

import time

from .load import Load
from .site import Site
from .tools import require, say

GOAL_MS = 25


def main(control: bool = False, away_s: int = 27, back_s: int = 28) -> None:
    with Site(6, mib_s=7) as site:
        load, zone = Load(site, 4000, 300, sigma=50, zipf=60), site.in_zone(2)
        site.settle(15)
        time.sleep(8)
        site.silence(*zone)
        left = time.time()
        time.sleep(away_s)
        returned, leads_after_s = time.time(), None
        if not control:
            site.connect(*zone)
        while (passed_s := time.time() - returned) < back_s:
            if leads_after_s is None and not control and all(site.leads()[node] for node in zone):
                leads_after_s = round(passed_s, 1)
            time.sleep(0.5)
        away, back = load.between(left + 3, returned, "put"), load.between(returned, time.time() - 0.5, "put")
        say(f"away: {away}\nback: {back}\np99 of each 4 s: {load.timeline(returned, returned + back_s, 4, 'put')}")
        if not control:
            say(f"the zone's nodes led again after {leads_after_s} s")
            load.end()
    require(not back.failed and back.p99 <= max(GOAL_MS, 1.5 * away.p99), f"p99 was {back.p99:.0f} ms")
