"""Under 0.3.0, n2 and then n3 are replaced by empty nodes elsewhere, each time until healthy. An upgrade begins with
n1. While n1 is stopped for it, the two successors take puts. n1 starts with the new release, and so do the two old
machines. No put may be lost. `control` has the old machines run 0.3.0. `finished`: the whole upgrade is over before
n1 is restarted. It is a race, and takes 60 s.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for


@check
def main():
    old = released("0.3.0")
    c = Fleet(binary=old)
    c.fill(["doc"], value=b"old")
    ready = lambda node: c.call("GET", "/readyz", node=node, timeout=1).status == 200
    for n in (2, 3):
        c.reboot(n)
        c.configure(n + 2, name=f"n{n}"), c.start(n + 2)
        wait_for("healthy", lambda: all(map(ready, c.up())) and c.status().get("health") == "healthy", 60)
        time.sleep(3)
    if "finished" in sys.argv:
        for n in (1, 4, 5):
            c.stop(n), c.start(n, binary=product())
            wait_for("healthy", lambda: all(map(ready, c.up())) and c.status().get("health") == "healthy", 60)
        c.tool("finish-upgrade")
    c.stop(1)
    time.sleep(2)
    values = c.fill(["doc"] + [f"new/{n}" for n in range(20)], value=b"new")
    for n in (2, 3):
        c.start(n, binary=old if "control" in sys.argv else product())
    time.sleep(3)
    c.start(1, binary=product())
    time.sleep(20)
    for n in (2, 3, 4, 5):
        print(
            n,
            ready(n),
            (c.dir / f"n{n}.log").read_text().splitlines()[-1][:200],
            (c.folder(n) / "written-off").exists(),
        )
    lost = c.wrong(values, node=1)
    figure = f"{len(lost)} of {len(values)} acknowledged puts are lost; {c.tool('status', node=1)[1].splitlines()[0]}"
    require(not lost, figure)
    return figure
