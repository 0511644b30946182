"""n4 joins with a wrong port in `peer.advertise`, so it never gets in. A power cut takes all machines, and the three
members come back. They should serve. `control` starts no n4. It takes about a minute."""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, wait_for


@check
def main():
    cluster = Fleet()
    cluster.fill(["doc"])
    if "control" not in sys.argv:
        cluster.configure(4, peer__advertise=f"127.0.0.1:{cluster.port + 2010}")
        cluster.start(4)
    time.sleep(25)
    cluster.reboot(*cluster.up())
    cluster.start(1, 2, 3)
    wait_for("a read after the power cut", lambda: cluster.call("GET", kv("doc"), node=1, timeout=3).status == 200, 30)
    return "the members serve"
