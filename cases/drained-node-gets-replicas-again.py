"""n4 is drained, and then n1 dies. docs/placement.md says that a draining node gets no new replica.
`control` kills nothing. It takes about 30 s."""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet(settings={"repair.after": "5s"})
    cluster.add(4)
    cluster.healthy()
    cluster.fill(f"doc/{n}" for n in range(20))
    cluster.command("node", "drain", "n4")
    if "control" not in sys.argv:
        cluster.kill(1)
    time.sleep(20)
    replicas = next(node["replicas"] for node in cluster.status()["nodes"] if node["name"] == "n4")
    figure = f"20 s after `n4 is drained`, it has {replicas} replicas"
    require(not replicas, figure)
    return figure
