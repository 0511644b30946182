"""n2 and n3 are cut off from n1 and from the command, and `recover` is run on n1. Either it refuses, or the pair serves
nothing afterwards. `control` also ends the pair's processes first, and starts them again after `recover`. It takes
about 2.5 minutes.
"""

import socket
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    # Bound and never listening, so the command's calls to the pair are refused.
    closed = socket.socket()
    closed.bind(("127.0.0.1", 0))
    unreachable = {node: {"http.advertise": f"127.0.0.1:{closed.getsockname()[1]}"} for node in (2, 3)}
    cluster, control = Fleet(relays=True, each=unreachable), "control" in sys.argv
    cluster.fill(["doc"], value=b"old")
    cluster.verify()
    cluster.cut([1], [2, 3])
    if control:
        cluster.kill(2, 3)
    if not cluster.recover(node=1):
        return "recover refused"
    if control:
        cluster.start(2, 3)
        time.sleep(5)
    require(cluster.ask("PUT", kv("doc"), b"new", node=1).status == 200, "n1 takes no put after recover")
    stale = cluster.wrong({"doc": b"new"}, node=2)
    stored = {"pair": b"x"} if cluster.call("PUT", kv("pair"), b"x", node=2).status == 200 else {}
    cluster.mend()
    time.sleep(15)
    lost = cluster.wrong(stored, node=1)
    figure = f"after recover the pair gave {len(stale)} stale read of 1, and {len(lost)} of its {len(stored)} acknowledged puts are lost"
    require(not stale and not lost, figure)
    return figure
