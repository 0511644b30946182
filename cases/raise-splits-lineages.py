"""A single node of 0.3.0 gets 0.4.0, and two nodes join it. That upgrade is not finished, and the two go back to 0.3.0.
All are stopped, and started in this release. They must be one cluster. With `control`, none goes back. It takes about
40 s.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, judge, product, released, wait_for


@check
def main():
    cluster = Fleet(1, binary=released("0.3.0"))
    cluster.binary = released("0.4.0")
    cluster.stop(1), cluster.start(1), cluster.healthy()
    cluster.add(2, 3)
    wait_for("three replicas", lambda: all(node["replicas"] == 2 for node in cluster.healthy()["nodes"]), 60)
    for node in [] if "control" in sys.argv else [2, 3]:
        cluster.stop(node), cluster.start(node, binary=released("0.3.0")), cluster.healthy()
    for node in cluster.nodes:
        cluster.stop(node)
    cluster.binary = product()
    cluster.start(*cluster.nodes)
    time.sleep(20)
    ready = [node for node in cluster.nodes if cluster.call("GET", "/readyz", node=node).status == 200]
    figure = f"of three nodes, these are ready: {ready}"
    return judge(len(ready) == 3, figure)
