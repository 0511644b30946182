"""A single node of 0.3.0 gets this release, and two nodes of 0.3.0 join it. n2's disk is copied, and the upgrade is
finished. Then n2's disk comes back as that copy, and must catch up. With `control`, the cluster grows before n1 gets
this release. It takes about a minute.
"""

import sys

from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for


@check
def main():
    cluster = Fleet(1, binary=released("0.3.0"))

    def upgrade(node):
        cluster.stop(node), cluster.start(node, binary=product()), cluster.healthy()

    if "control" not in sys.argv:
        upgrade(1)
    cluster.add(2, 3)
    wait_for("three replicas", lambda: [node["replicas"] for node in cluster.healthy()["nodes"]] == [2, 2, 2], 60)
    cluster.stop(2), cluster.copy(cluster.folder(2), cluster.dir / "image"), cluster.start(2), cluster.healthy()
    cluster.binary = product()
    for node in (1, 2, 3):
        upgrade(node)
    wait_for("finish-upgrade", lambda: cluster.tool("finish-upgrade", binary=product(), timeout=40)[0] == 0, 60)
    values = cluster.fill(f"doc/{n}" for n in range(20))
    cluster.reboot(2), cluster.erase(2), (cluster.dir / "image").rename(cluster.folder(2))
    cluster.start(2)
    wait_for("n2 to be ready", lambda: cluster.call("GET", "/readyz", node=2, timeout=1).status == 200, 30)
    require(not cluster.wrong(values, node=2), "n2 gives wrong values")
    return "the old disk has caught up"
