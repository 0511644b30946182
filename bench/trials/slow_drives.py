"""One drive is slow, or each stalls now and then, and the p99 of saves must stay within 1.25 times what it was.

Six nodes. First there is no fault. Then one drive syncs in 25 ms. Then each stalls for 20 to 100 ms, 3% of the time.
"""

import random
import time
from functools import partial

from .load import Load
from .site import Site
from .tools import repeating, require, say

GOAL_TIMES = 1.25


def stall_at_random(site: Site, node: int) -> None:
    time.sleep(0.1)
    if random.random() < 0.05:
        seconds = random.uniform(0.02, 0.1)
        site.freeze_drive(node, seconds)
        time.sleep(seconds)


def main(seconds: int = 20) -> None:
    with Site(6) as site:
        load = Load(site, 4000, 300, zipf=0)
        site.settle(20)

        def p99(name: str) -> float:
            began = time.time()
            time.sleep(seconds + 1)
            puts, gets = (load.between(began, began + seconds, kind) for kind in ("put", "get"))
            say(f"{name}:\n  put {puts}\n  get {gets}")
            return puts.p99

        control = p99("no fault")
        site.drives[4].sync_us = 25_000
        slow = p99("one slow drive")
        site.drives[4].sync_us = 1000
        with repeating(*(partial(stall_at_random, site, node) for node in site.nodes)):
            stalling = p99("every drive stalls")
        load.end()
    require(max(slow, stalling) <= GOAL_TIMES * control, f"p99 was {slow:.0f} and {stalling:.0f} ms")
