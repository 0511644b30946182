"""n1 stops. Its replicas are rebuilt on n4, and it is forgotten. Then n2, n3 and n4 stop, n1 starts on its old folder,
and `recover` is run there. The others start while n1 is cut off. Either `recover` refuses, or only one side serves.
`control` drains n1 but doesn't forget it. It takes about 3 minutes.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require, wait_for


@check
def main():
    cluster = Fleet(relays=True)
    cluster.fill(["doc"], value=b"first")
    cluster.verify()
    cluster.kill(1)
    cluster.add(4)
    wait_for("a drain", lambda: cluster.tool("node", "drain", "n1", node=2)[0] == 0, 60)
    if "control" not in sys.argv:
        wait_for("a forget", lambda: cluster.tool("node", "forget", "n1", node=2)[0] == 0, 20)
    time.sleep(8)
    cluster.kill(2, 3, 4)
    cluster.start(1)
    if not cluster.recover(node=1):
        return "recover refused"
    cluster.cut([1], [2, 3, 4])
    cluster.start(2, 3, 4)
    time.sleep(5)
    stored = [
        key for key, node in (("by-n1", 1), ("by-n2", 2)) if cluster.call("PUT", kv(key), b"x", node=node).status == 200
    ]
    newer = cluster.call("PUT", kv("doc"), b"second", node=1).status == 200
    read = cluster.call("GET", kv("doc"), node=2)
    stale = newer and read.status == 200 and read.body != b"second"
    cluster.mend()
    time.sleep(20)
    lost = sorted({key for node in (1, 2) for key in cluster.wrong(dict.fromkeys(stored, b"x"), node=node)})
    figure = f"puts acknowledged during the cut: {stored}; lost afterwards: {lost}; n2's read was {'stale' if stale else 'right or refused'}"
    require(not stale and not lost, figure)
    return figure
