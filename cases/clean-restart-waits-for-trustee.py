"""n3 crashes, n2 is stopped with SIGTERM, and n3 comes back. Then n1 dies, and n2 starts again. No machine has
rebooted, no disk is old, and no node has been silent for 50 s or away for a minute. So n2 and n3 are two of three,
and must serve. With `control`, n2 is stopped with kill -9 instead. It takes about a minute and a half.
"""

import sys
import time

from lib.cluster import Cluster, kv
from lib.harness import check, require, wait_for


@check
def main():
    cluster = Cluster()
    require(cluster.ask("PUT", kv("doc"), b"first").status == 200, "the first put failed")
    cluster.kill(3)
    time.sleep(3)
    cluster.kill(2) if "control" in sys.argv else cluster.stop(2)
    cluster.start(3)
    wait_for("a put with n1 and n3", lambda: cluster.call("PUT", kv("doc"), b"second", node=3).status == 200, 20)
    cluster.kill(1)
    cluster.start(2)
    began = time.monotonic()
    wait_for(
        lambda: f"a get from n2 and n3, which gives {cluster.call('GET', kv('doc')).status}",
        lambda: cluster.call("GET", kv("doc")).body == b"second",
        75,
    )
    return f"n2 and n3 served after {time.monotonic() - began:.1f} s"
