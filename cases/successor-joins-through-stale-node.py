"""n4 is forgotten, and an upgrade is finished. After a power cut n5 replaces n2, and meets n4's machine first. Then n2's
old machine is switched on, and should be written off. `control` leaves n4 off. It takes about a minute."""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, released, require, wait_for
from lib.steps import finish_upgrade, settle, upgrade, written_off


@check
def main():
    cluster = Fleet(4, binary=released("0.3.0"))
    upgrade(cluster)
    cluster.tool("node", "drain", "n4")
    cluster.stop(4)
    wait_for("forget", lambda: cluster.tool("node", "forget", "n4")[0] == 0, 60)
    time.sleep(8)
    finish_upgrade(cluster)
    time.sleep(3)
    cluster.reboot(1, 2, 3)
    cluster.configure(5, name="n2")
    cluster.start(*([5] if "control" in sys.argv else [4, 5]))
    time.sleep(3)
    cluster.start(1, 3)
    settle(cluster, [1, 3, 5])
    time.sleep(5)
    cluster.start(2)
    off = written_off(cluster, [2, 5], 20)
    figure = f"written off: {off}, where 2 is the predecessor and 5 its successor"
    require(off == [2], figure)
    return figure
