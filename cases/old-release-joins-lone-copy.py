"""Under 0.3.0, a cluster of one grows to three. All get this release, but the upgrade is not finished. n1's disk comes
back as a copy from when it was alone, while the others are stopped. A client writes to it, and an empty node of 0.3.0
joins it, which has all three addresses. Once the others are back, they must serve their keys, and send no client to the
copy. With `control`, that node has this release. It takes about a minute.
"""

import random
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for


@check
def main():
    cluster = Fleet(1, settings={"range.max_size": "1MiB"}, binary=released("0.3.0"))
    cluster.stop(1), cluster.copy(cluster.folder(1), cluster.dir / "image"), cluster.start(1)
    cluster.add(2, 3)
    wait_for("three replicas", lambda: [node["replicas"] for node in cluster.healthy()["nodes"]] == [2, 2, 2], 60)
    cluster.binary = product()
    for node in (1, 2, 3):
        cluster.stop(node), cluster.start(node), cluster.healthy()
    values = cluster.fill(f"real/{n:02}" for n in range(100))
    cluster.verify()
    cluster.reboot(1), cluster.erase(1), (cluster.dir / "image").rename(cluster.folder(1))
    cluster.stop(2), cluster.stop(3)
    cluster.start(1)
    time.sleep(6)
    for n in range(200):
        cluster.call("PUT", kv(f"other/{n:03}"), random.randbytes(100_000), node=1, timeout=1)
        time.sleep(0.05)
    joiner = product() if "control" in sys.argv else released("0.3.0")
    cluster.configure(4, join=[cluster.address(node) for node in (1, 2, 3)])
    cluster.start(4, binary=joiner)
    time.sleep(6)
    cluster.start(2, 3)
    time.sleep(8)
    cluster.stop(4), cluster.start(4, binary=joiner)
    time.sleep(12)
    out = [node for node in cluster.nodes if (cluster.folder(node) / "written-off").exists()]
    served = sum(cluster.call("GET", kv(key), node=2, timeout=3).body == values[key] for key in list(values)[:3])
    routes = [route for route in cluster.routes(node=2) if route[2] == [1] or 4 in route[2]]
    figure = f"n2 serves {served} of 3 keys, and gives {len(routes)} routes to the copy's side; written off: {out}"
    require(served == 3 and not routes and not {2, 3} & set(out), figure)
    return figure
