"""Under 0.3.0, n2 and then n3 are replaced by empty nodes elsewhere, each time until healthy. An upgrade begins with
n1. While n1 is stopped for it, the two successors take puts, and the two old machines start, still with 0.3.0. No put
may be lost. `control` starts them with this release. It is a race, and takes 40 s.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for


@check
def main():
    old = released("0.3.0")
    cluster = Fleet(binary=old)
    cluster.fill(["doc"], value=b"old")
    ready = lambda node: cluster.call("GET", "/readyz", node=node, timeout=1).status == 200
    for node in (2, 3):
        cluster.reboot(node)
        cluster.configure(node + 2, name=f"n{node}"), cluster.start(node + 2)
        wait_for("healthy", lambda: all(map(ready, cluster.up())) and cluster.status().get("health") == "healthy", 60)
        time.sleep(3)
    cluster.stop(1)
    time.sleep(2)
    values = cluster.fill(["doc"] + [f"new/{n}" for n in range(20)], value=b"new")
    cluster.start(2, 3, binary=product() if "control" in sys.argv else old)
    time.sleep(3)
    serving = [node for node in (4, 5) if ready(node)]
    cluster.start(1, binary=product())
    time.sleep(20)
    lost = cluster.wrong(values, node=1)
    figure = f"{len(lost)} of {len(values)} acknowledged puts are lost; {len(serving)} successors served as n1 started"
    require(not lost, figure)
    return figure
