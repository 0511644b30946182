"""A cluster of one grows to three. n1's disk then comes back as a copy from when it was alone, while n1 is cut off. It
must give no stale answer. `control` takes the copy once there are three replicas. It takes about 30 s.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, require, wait_for


@check
def main():
    cluster = Fleet(1, settings={"range.max_size": "1MiB"}, relays=True)

    def snapshot():
        cluster.stop(1)
        cluster.copy(cluster.folder(1), cluster.dir / "image")
        cluster.start(1)

    if "control" not in sys.argv:
        snapshot()
    cluster.add(2, 3)
    wait_for("three replicas", lambda: [node["replicas"] for node in cluster.healthy()["nodes"]] == [2, 2, 2], 60)
    if "control" in sys.argv:
        snapshot(), cluster.healthy()
    values = cluster.fill(f"real/{n:02}" for n in range(100))
    cluster.verify()
    cluster.reboot(1)
    cluster.erase(1)
    (cluster.dir / "image").rename(cluster.folder(1))
    cluster.cut([1], [2, 3])
    cluster.start(1)
    time.sleep(8)
    stale = cluster.wrong(values, node=1)
    figure = f"the node that is cut off denied {len(stale)} of the 100 keys that three replicas hold"
    require(not stale, figure)
    return figure
