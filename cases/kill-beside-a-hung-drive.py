"""A node's drive hangs in the kernel: its file system is frozen. The node is killed and started again, and must serve
what is on its flash. It can't, as the thread that hangs keeps the old process's lock and ports. With `control` the drive
is sound. About 30 s.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import SLOWDISK, check, disks, judge, kill, require, run


@check
def main():
    cluster = Fleet(founders=1, start=False)
    drive = cluster.dir / "hdd"
    disks.append(drive), run(SLOWDISK, "up", drive, "256M")
    cluster.configure(1, drives=[str(drive)]), cluster.init(1)
    run(cluster.binary, "init", "--config", cluster.dir / "n1.toml", "--drive", drive)
    cluster.start(1), cluster.healthy()
    values = cluster.fill(["draft"])
    cluster.stop(1)

    def serves():
        cluster.start(1), time.sleep(8)
        return cluster.call("GET", kv("draft"), node=1).body == values["draft"]

    hangs = "control" not in sys.argv
    try:
        if hangs:
            run("fsfreeze", "--freeze", drive)
        require(serves(), "it does not start beside the drive")  # a start writes the label again
        kill([cluster.pids[1]], seconds=2)
        holds = serves()
    finally:
        if hangs:
            run("fsfreeze", "--unfreeze", drive)
    said = (cluster.dir / "n1.log").read_text().splitlines()[-1]
    return judge(holds, "it serves again" if holds else f"the next start says: {said}")
