"""Under 0.2.0, n4 is drained, stopped and forgotten while n3 is down, and the others restart before n3 is back. The
cluster is then upgraded, with one full stop. n4 must stay forgotten, and a start of all three nodes after a minute
without power must serve. `control` has n3 up during the `forget`. It takes about 2.5 minutes.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for


@check
def main():
    cluster, control = Fleet(binary=released("0.2.0")), "control" in sys.argv
    cluster.fill(["doc"])
    cluster.add(4)
    cluster.healthy()
    time.sleep(3)
    cluster.command("node", "drain", "n4")
    cluster.stop(4)
    if not control:
        cluster.stop(3)
    wait_for("a forget", lambda: cluster.tool("node", "forget", "n4")[0] == 0, 30)
    cluster.nodes.remove(4)
    time.sleep(3)
    if not control:
        cluster.stop(1), cluster.stop(2)  # a new placement doesn't pass the news on
        cluster.start(1, 2, 3)
    cluster.healthy()
    cluster.binary = product()
    for node in (1, 2, 3):
        cluster.stop(node)
    cluster.start(1, 2, 3)
    cluster.healthy()
    cluster.command("finish-upgrade")
    time.sleep(25)
    listed = [node["name"] for node in cluster.status()["nodes"]]
    cluster.reboot(1, 2, 3)
    time.sleep(62)
    cluster.start(1, 2, 3)
    time.sleep(20)
    get = cluster.call("GET", kv("doc")).status
    figure = f"after finish-upgrade the status lists {listed}; 20 s after a cold start of all three a get gives {get}"
    require("n4" not in listed and get == 200, figure)
    return figure
