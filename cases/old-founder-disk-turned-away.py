"""A single node of 0.3.0 gets this release, and two nodes join it. It goes back to 0.3.0, its disk is copied, and the
upgrade is finished. Then its disk comes back as that copy, and must catch up. With `control`, all that happens to one of
the joiners. It takes about a minute.
"""

import sys

from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for
from lib.steps import finish_upgrade


@check
def main():
    cluster = Fleet(1, binary=released("0.3.0"))
    node, image = 2 if "control" in sys.argv else 1, cluster.dir / "image"
    cluster.binary = product()
    cluster.stop(1), cluster.start(1), cluster.healthy()
    cluster.add(2, 3)
    wait_for("three replicas", lambda: [it["replicas"] for it in cluster.healthy()["nodes"]] == [2, 2, 2], 60)
    cluster.stop(node), cluster.start(node, binary=released("0.3.0")), cluster.healthy()
    cluster.stop(node), cluster.copy(cluster.folder(node), image), cluster.start(node), cluster.healthy()
    finish_upgrade(cluster)
    values = cluster.fill(f"doc/{n}" for n in range(20))
    cluster.reboot(node), cluster.erase(node), image.rename(cluster.folder(node))
    cluster.start(node)
    wait_for("it to be ready", lambda: cluster.call("GET", "/readyz", node=node, timeout=1).status == 200, 30)
    require(not cluster.wrong(values, node=node), "it gives wrong values")
    return "the old disk has caught up"
