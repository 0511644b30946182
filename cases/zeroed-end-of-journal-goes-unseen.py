"""A single node acknowledges 20 puts, and its machine reboots before the journal's mark is written. The journal's
blocks with the last ten have become zeros. The node must refuse those keys rather than deny them. With `control` the
damage is the same, and the reboot comes 3 s later. It takes about 15 s.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster, values = Fleet(1), {}
    cluster.stop(1), cluster.start(1), cluster.healthy()
    for number in range(20):
        values |= cluster.fill([f"doc/{number:02}"], 5000)
    time.sleep(3 if "control" in sys.argv else 0)
    cluster.reboot(1)
    with open(cluster.folder(1) / "journal", "r+b") as journal:
        journal.seek(journal.read().index(b"doc/10") // 4096 * 4096)
        journal.write(bytes(256 << 10))
    if "control" not in sys.argv:
        # Or it would be a race whether the node had got to it.
        (cluster.folder(1) / "synced").write_bytes(bytes(4096))
    cluster.start(1)
    time.sleep(8)
    denied = cluster.wrong(values)
    figure = f"{len(denied)} of 20 keys are denied, and status says {cluster.status().get('health')}"
    require(not denied, figure)
    return figure
