"""One node goes back to a snapshot that has both its disk and its /dev/shm, as a machine's snapshot with memory does.
Meanwhile it had acknowledged writes with n1 only. While n1 is paused, it and n3 must serve no old value, and nothing
may be lost. `control` restores the disk alone. It takes about 30 s.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet()
    cluster.fill((f"doc/{n}" for n in range(20)), value=b"old")
    cluster.verify()
    cluster.kill(3)
    time.sleep(2)
    witness = cluster.witness(2)
    cluster.pause(2)
    time.sleep(0.3)
    cluster.copy(cluster.folder(2), cluster.dir / "snapshot")
    memory = witness and witness.read_bytes()
    cluster.resume(2)
    values = cluster.fill((f"doc/{n}" for n in range(20)), value=b"new")
    cluster.pause(1)
    cluster.kill(2)
    cluster.erase(2)
    (cluster.dir / "snapshot").rename(cluster.folder(2))
    if witness and "control" not in sys.argv:
        witness.write_bytes(memory)
    cluster.start(2, 3)
    time.sleep(5)
    stale = cluster.wrong(values, node=2)
    cluster.call("PUT", kv("other"), b"x", node=2, timeout=2)
    cluster.resume(1)
    time.sleep(8)
    lost = {key for node in cluster.nodes for key in cluster.wrong(values, node=node)}
    figure = f"{len(stale)} of 20 reads were stale, and {len(lost)} of 20 acknowledged puts are lost; status says {cluster.status().get('health')}"
    require(not stale and not lost, figure)
    return figure
