"""A joiner with a wrong `peer.advertise` calls a single node, which reboots. The joiner is then stopped, and the node
must serve. With `control`, the joiner is stopped before the reboot. It takes about a minute and a half.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet(founders=1)
    cluster.ask("PUT", kv("k"), b"v")
    cluster.configure(5, peer__advertise=f"127.0.0.1:{cluster.port + 2009}")
    cluster.start(5)
    time.sleep(12)
    if "control" in sys.argv:
        cluster.kill(5)
    cluster.reboot(1)
    cluster.start(1)
    if "control" not in sys.argv:
        time.sleep(10)
        cluster.kill(5)
    end = time.monotonic() + 70
    while (status := cluster.call("GET", kv("k"), node=1).status) != 200 and time.monotonic() < end:
        time.sleep(0.5)
    figure = f"with the joiner stopped, a get gave {status}"
    require(status == 200, figure)
    return figure
