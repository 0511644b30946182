"""One node stops, is killed, is cut off or freezes. No save may take over 50 ms, or 300 where the node falls silent.

Nine nodes. `faults=kill,cut` picks some. The control makes none.
"""

import time

from .load import Load
from .site import Site
from .tools import require, say, sleep_until

GOALS_MS = {"stop": 50, "kill": 50, "cut": 300, "freeze": 300}


def main(
    control: bool = False, rate: int = 400, faults: str = "stop,kill,cut,freeze", away: int = 5, back: int = 15
) -> None:
    with Site(9) as site:
        load, missed = Load(site, 4000, rate), []
        site.settle(30)

        def watch(name: str, began: float, seconds: int) -> float:
            sleep_until(began + seconds + 2)
            puts, gets = (load.between(began - 0.05, began + seconds, kind) for kind in ("put", "get"))
            say(f"{name}\n  put {puts}\n  get {gets}")
            say(f"  put p99 by second: {load.timeline(began, began + seconds, 1, 'put')}")
            require(not puts.failed, "a save failed")
            return puts.longest

        watch("no fault", time.time(), 8)
        actions = {
            "stop": (site.stop, site.start),
            "kill": (site.kill, site.start),
            "cut": (site.silence, site.connect),
            "freeze": (site.pause, site.resume),
        }
        for turn, name in enumerate([] if control else faults.split(",")):
            (make, undo), node, leads = actions[name], 9 - turn % 8, site.leads()
            began = time.time()
            make(node)
            if watch(f"{name}: it led {leads[node]} of {sum(leads.values())}", began, away) > GOALS_MS[name]:
                missed.append(name)
            began = time.time()
            undo(node)
            watch("it is back", began, back)
            site.healthy()
        load.end()
    require(not missed, f"{missed}: the goals are {GOALS_MS} ms")
