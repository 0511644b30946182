"""Two of three nodes are down. A client sends S3 puts and deletes to the third, and closes each connection after 0.2 s.
The nodes start 1.5 s after that. No write may begin once its client has left, but all of them apply.
With `control` the same writes go to the HTTP API, which drops them. About 15 seconds.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, parallel, require
from lib.signing import call_s3

KEYS = [f"documents/{number}" for number in range(10)]


@check
def main():
    cluster = Fleet()
    require(call_s3(cluster, 1, "PUT", "/documents", b"").status == 200, "no bucket")
    cluster.fill(KEYS, value=b"old")
    cluster.kill(2, 3), time.sleep(3)

    def give_up(key):
        method, body = ("PUT", b"abandoned") if key < KEYS[5] else ("DELETE", None)
        if "control" in sys.argv:
            return cluster.call(method, kv(key), body, node=1, timeout=0.2).status
        return call_s3(cluster, 1, method, "/" + key, body, timeout=0.2).status

    require(set(parallel(give_up, KEYS)) == {0}, "a write was answered within 0.2 s")
    time.sleep(1.5)
    cluster.start(2, 3), cluster.healthy(), time.sleep(3)
    applied = sum(cluster.ask("GET", kv(key)).body != b"old" for key in KEYS)
    return judge(not applied, f"{applied} of {len(KEYS)} writes began at least 1.5 s after their clients had left")
