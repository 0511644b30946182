"""Every process pauses now and then. That must cause no election, and a get must not wait for a paused follower.

Six nodes. Each is paused for 20 to 100 ms at random, 3% of the time, and then again with a zone cut off. Last, in a
cluster with one key, only followers are paused, while clients in each zone read. The control makes no pause.
"""

import random
import time
from functools import partial
from typing import Any
from urllib.parse import unquote

from .load import Figures, Load
from .site import Route, Site, kv
from .tools import repeating, require, say

GOAL_MS = 25


def pause_at_random(site: Site, longest_s: float, node: int) -> None:
    time.sleep(0.1)
    if longest_s and random.random() < 0.05:
        site.hiccup(node, random.uniform(0.02, longest_s))


def pause_followers(site: Site, seconds: int, longest_s: float) -> float:
    """The slowest get, in ms: from a Rust client in each zone, and through the nodes that have no replica."""
    shape: dict[str, Any] = {"size": 8000, "sigma": 0, "put": 0, "list": 0, "clients": 1}
    loads = [Load(site, 1, 100, zone=f"z{zone}", **shape) for zone in (1, 2, 3)]
    site.settle(30)
    key = loads[0].ops()[0].key

    def find_route() -> Route:
        return [route for route in site.routes() if unquote(route.start) <= key][-1]

    route = find_route()
    plain_ms: list[float] = []

    def get_plainly() -> None:
        began, node = time.monotonic(), random.choice([node for node in site.nodes if node not in route.nodes])
        require(site.call("GET", kv(key), node=node).status == 200, "a get failed")
        plain_ms.append(1000 * (time.monotonic() - began))
        time.sleep(0.002)

    def pause_one() -> None:
        time.sleep(1)
        _, _, nodes, leader = find_route()
        if longest_s:
            site.hiccup(random.choice([node for node in nodes if node != leader]), random.uniform(0.02, longest_s))

    began = time.time()
    with repeating(pause_one, get_plainly):
        time.sleep(seconds)
    for load in loads:
        load.end()
    gets = Figures([op for load in loads for op in load.between(began, began + seconds, "get").ops])
    late = sum(ms > GOAL_MS for ms in plain_ms)
    say(f"followers: get {gets} >{GOAL_MS}ms={gets.over(GOAL_MS)}")
    say(f"  through another node: n={len(plain_ms)} max={max(plain_ms):.0f} >{GOAL_MS}ms={late}")
    return max(gets.longest, *plain_ms)


def pause_all(seconds: int, longest: float) -> float:
    """Returns the failovers."""
    with Site(6) as site:
        load = Load(site, 4000, 300, zipf=0)
        site.settle(15)

        def count_failovers(name: str, longest_s: float) -> float:
            began, cpu_s, failovers = time.time(), sum(map(site.cpu_s, site.up())), site.total("failovers_total")
            with repeating(*(partial(pause_at_random, site, longest_s, node) for node in site.up())):
                time.sleep(seconds)
            time.sleep(1)
            cores = (sum(map(site.cpu_s, site.up())) - cpu_s) / (seconds + 1)
            failovers = site.total("failovers_total") - failovers
            puts, gets = (load.between(began, began + seconds, kind) for kind in ("put", "get"))
            say(f"{name}: {failovers:.0f} failovers, {cores:.2f} cores\n  put {puts}\n  get {gets}")
            return failovers

        failovers = count_failovers("no pauses", 0) + count_failovers("pauses", longest)
        site.silence(*site.in_zone(2))
        time.sleep(5)
        failovers += count_failovers("pauses, with a zone down", longest)
        load.end()
    return failovers


def main(control: bool = False, seconds: int = 20, longest: float = 0.1, follower_only: bool = False) -> None:
    longest = 0 if control else longest
    failovers = 0 if follower_only else pause_all(seconds, longest)
    with Site(6) as site:
        slowest_ms = pause_followers(site, seconds, longest)
    require(not failovers, f"{failovers:.0f} failovers")
    require(slowest_ms <= GOAL_MS, f"a get took {slowest_ms:.0f} ms, and the goal is {GOAL_MS}")
