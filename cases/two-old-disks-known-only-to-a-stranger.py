"""n3 is stopped, and the disks of n1 and n2 are copied. They acknowledge puts, heard only by n4, which has no replica.
Both reboot onto the copies, and n3 returns. n4 is paused for those five seconds. docs/faults.md: a disk is proved old
by "any peer that has heard from the node since the copy was made". `control` leaves n4 running. It takes about 40 s.
"""

import os
import signal
import sys
import time

from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet()
    cluster.add(4), cluster.healthy(), cluster.fill(["first"]), time.sleep(2)
    cluster.stop(3)
    for node in (1, 2):
        (
            cluster.stop(node),
            cluster.copy(cluster.folder(node), cluster.dir / f"image{node}"),
            cluster.start(node),
            time.sleep(2),
        )
    values = cluster.fill(f"new/{n}" for n in range(20))
    for _ in range(4):
        cluster.status(), time.sleep(0.5)
    cluster.reboot(1, 2)
    for node in (1, 2):
        cluster.erase(node), (cluster.dir / f"image{node}").rename(cluster.folder(node))
    if "control" not in sys.argv:
        os.kill(cluster.pids[4], signal.SIGSTOP)
    cluster.start(1, 2, 3), time.sleep(5)
    os.kill(cluster.pids[4], signal.SIGCONT), time.sleep(5)
    lost = cluster.wrong(values)
    figure = f"{len(lost)} of 20 acknowledged puts are gone, and the status is {cluster.status().get('health')}"
    require(not lost, figure)
    return figure
