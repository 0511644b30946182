"""A zone falls silent, and no save may take over 300 ms.

Nine nodes and 16 clients. Zones 2 and 3 are cut off in turn, for 4 s. Just then, one plain put for each range that was led
there goes to a member that stays. With `hiccup=0.5`, every node is paused once for that many seconds beforehand.
The control cuts off one node.
"""

import time
from functools import partial

from .load import Load
from .site import Route, Site, kv
from .tools import parallel, require, say, sleep_until

GOAL_MS = 300


def plain_put_ms(site: Site, began: float, route: Route) -> int:
    member = next(node for node in route.nodes if node not in site.down)
    reply = site.call("PUT", kv(route.start + "!"), b"x", node=member)
    require(reply.status == 200, f"a plain put got {reply.status}")
    return round(1000 * (time.time() - began))


def main(control: bool = False, nodes: int = 9, rate: int = 400, cuts: int = 4, hiccup: float = 0.0) -> None:
    with Site(nodes) as site:
        load, slowest = Load(site, 4000, rate, zipf=0, clients=16), []
        site.settle(20)
        for cut in range(cuts):
            if hiccup:
                for node in site.nodes:
                    site.hiccup(node, hiccup)
                    time.sleep(0.3)
                time.sleep(3)
            gone = site.in_zone(2 + cut % 2)[-1 if control else 0 :]
            routes = [route for route in site.routes() if route.leader in gone and route.start]
            site.silence(*gone)
            began = time.time()
            plain = sorted(parallel(partial(plain_put_ms, site, began), routes, 64)) or [0]
            sleep_until(began + 4)
            site.connect(*gone)
            puts, gets = (load.between(began - 0.1, began + 3, kind) for kind in ("put", "get"))
            say(f"{len(routes)} plain puts took {plain[0]} to {plain[-1]} ms\n  put {puts}\n  get {gets}")
            require(not puts.failed, "a save failed")
            slowest.append(max(round(puts.longest), plain[-1]))
            site.healthy()
            time.sleep(13)
            say(f"  after its return, put {load.between(began + 4, time.time(), 'put')}")
        load.end()
    say(f"the slowest saves took {slowest} ms")
    require(max(slowest) <= GOAL_MS, f"the goal is {GOAL_MS} ms")
