"""A rolling restart by docs/operations.md, in which no save may take over 100 ms.

Six nodes, with drives about 60% busy. Each is away for `away` seconds, and `can-stop` is asked `rest` seconds after its
start. With `earlier=BINARY` it is an upgrade from that release. The control restarts nothing.
"""

import time
from pathlib import Path

from .load import Load
from .site import Site
from .tools import require, say

GOAL_MS = 100


def main(control: bool = False, mib_s: int = 8, away: float = 5.0, rest: float = 2.0, earlier: str = "") -> None:
    with Site(6, mib_s=mib_s, first_binary=Path(earlier) if earlier else None) as site:
        load = Load(site, 4000, 300, sigma=50, zipf=60)
        site.settle(25)
        time.sleep(10)
        began = time.time()
        say("before:", load.between(began - 10, began - 1, "put"))
        for node in site.nodes:
            asked = time.time()
            site.tool("node", "can-stop", f"n{node}", "--wait", "2m")
            allowed, leads = time.time(), site.leads()
            if not control:
                site.stop(node)
            stopped = time.time()
            time.sleep(away)
            site.binaries[node] = site.binary
            if not control:
                site.start(node)
            started = time.time()
            time.sleep(rest)
            steps = {"": (asked, allowed), "STOP": (allowed, started), "START": (started, time.time() - 0.5)}
            seconds = (f"{name} {load.timeline(start, end, 1, 'put')}" for name, (start, end) in steps.items())
            say(f"n{node} stopped in {stopped - allowed:.1f} s; leads {list(leads.values())}; put p99:", *seconds)
        site.healthy()
        if earlier:
            site.tool("finish-upgrade")
        ended = time.time()
        time.sleep(15)
        puts = load.between(began, ended, "put")
        say(f"restart, {ended - began:.0f} s, {site.total('failovers_total'):.0f} failovers\n  put {puts}")
        say("  get", load.between(began, ended, "get"))
        say("after:", load.between(ended, ended + 14, "put"))
        load.end()
    require(puts.longest <= GOAL_MS and not puts.failed, f"the goal is {GOAL_MS} ms, and no failure")
