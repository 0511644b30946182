"""n2 takes the request to finish an upgrade, and its machine dies before another has heard of that. n4 replaces it
under its name. The old machine is switched on, and should be written off. `control` sends no request. It takes a minute."""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, released, require
from lib.steps import settle, upgrade, written_off


@check
def main():
    cluster = Fleet(binary=released("0.3.0"))
    upgrade(cluster)
    time.sleep(2.5)
    if "control" not in sys.argv:
        require(cluster.call("PUT", "/v1/formats/4", node=2).status == 204, "the request failed")
        time.sleep(0.15)
    cluster.reboot(2)
    time.sleep(3)
    cluster.configure(4, name="n2")
    cluster.start(4)
    time.sleep(4)
    settle(cluster)
    cluster.start(2)
    off = written_off(cluster, [2, 4], 20)
    figure = f"written off: {off}, where 2 is the predecessor and 4 its successor"
    require(off == [2], figure)
    return figure
