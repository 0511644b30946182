"""Steps that the cases of upgrades and replaced machines share."""

import time

from .harness import product, wait_for


def upgrade(cluster, binary=None):
    cluster.binary = binary or product()
    for node in cluster.up():
        cluster.stop(node)
        cluster.start(node)
        time.sleep(1)
        settle(cluster)


def finish_upgrade(cluster):
    wait_for("finish-upgrade", lambda: cluster.tool("finish-upgrade", node=1, timeout=40)[0] == 0, 60)


def settle(cluster, nodes=None):
    def is_ready(node):
        return cluster.call("GET", "/readyz", node=node, timeout=1).status == 200

    def is_well():
        return all(map(is_ready, nodes or cluster.up())) and cluster.status().get("health") == "healthy"

    wait_for("health", is_well, 60)


def written_off(cluster, among, seconds):
    """Those of these nodes that are, once one is or the time is up."""

    def look():
        return [node for node in among if (cluster.folder(node) / "written-off").exists()]

    end = time.monotonic() + seconds
    while not look() and time.monotonic() < end:
        time.sleep(0.3)
    time.sleep(3)
    return look()
