"""n3 is down, while n1 and n2 acknowledge puts and deletes. Both then start on copies of their disks from before. The
range must refuse service rather than go on without those writes. `control` puts back only n2's. It takes about 30 s.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet()
    deleted = cluster.fill(f"old/{n}" for n in range(20))
    cluster.verify()
    cluster.kill(1, 2, 3)
    for node in (1, 2):
        cluster.copy(cluster.folder(node), cluster.dir / f"image{node}")
    cluster.start(1, 2)
    cluster.ask("GET", kv("old/0"), node=1), cluster.ask("GET", kv("old/0"), node=2)
    values = cluster.fill(f"new/{n}" for n in range(20))
    require(all(cluster.ask("DELETE", kv(key)).status == 204 for key in deleted), "a delete failed")
    cluster.kill(1, 2)
    for node in [2] if "control" in sys.argv else [1, 2]:
        cluster.erase(node)
        (cluster.dir / f"image{node}").rename(cluster.folder(node))
    cluster.start(1, 2, 3)
    time.sleep(15)
    health = cluster.status().get("health")
    lost = cluster.wrong(values)
    back = [key for key in deleted if cluster.call("GET", kv(key), timeout=1).status == 200]
    verdict = cluster.tool("verify")[1].split("\n")[0]
    figure = f"{len(lost)} of 20 acknowledged puts are gone and {len(back)} of 20 deleted keys are back; status says {health}, and verify {verdict!r}"
    require(not lost and not back, figure)
    return figure
