"""A range's leader and one follower stand still for 2 s, as if the third node's links were late. That node is given puts
with `Oncekv-Timeout: 300ms`, and passes them on. No write may begin after its timeout, but the leader begins them when
it wakes. With `control` the puts come 1.2 s into the pause, and wait on the node that took them. About 10 seconds.
"""

import os
import signal
import sys
import threading
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, parallel, wait_for

KEYS = [f"drafts/{number}" for number in range(10)]


@check
def main():
    cluster = Fleet()
    cluster.fill(KEYS, value=b"old"), time.sleep(2)
    leader = wait_for("a leader", lambda: cluster.routes()[0][3], 10)
    taker = next(node for node in cluster.nodes if node != leader)

    def signal_others(number):
        for node in set(cluster.nodes) - {taker}:
            os.kill(cluster.pids[node], number)

    signal_others(signal.SIGSTOP)
    threading.Timer(2, signal_others, [signal.SIGCONT]).start()
    time.sleep(1.2 if "control" in sys.argv else 0.02)
    put = lambda key: cluster.call("PUT", kv(key), b"late", {"Oncekv-Timeout": "300ms"}, node=taker).status
    statuses = parallel(put, KEYS)
    time.sleep(2), cluster.healthy()
    applied = sum(cluster.ask("GET", kv(key)).body == b"late" for key in KEYS)
    return judge(not applied, f"{applied} of {len(KEYS)} puts began after their timeout; the answers were {statuses}")
