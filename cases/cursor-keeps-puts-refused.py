"""Three nodes of 128 MiB hold 23,000 small values with long keys, which clients overwrite. One client reads on in a
scan. Its cursor should give way, and not the puts. `control` leaves the scan out. It takes up to two minutes."""

import json
import os
import random
import sys
import threading
import time
from collections import Counter

from lib.cluster import kv
from lib.disks import fill
from lib.fleet import Fleet
from lib.harness import check, require

KEYS = 23_000


def key(number):
    return f"k{number:07}" + random.Random(number).randbytes(450).hex()


@check
def main():
    cluster, statuses = Fleet(settings={"storage.capacity": "128MiB"}), Counter()
    stored = fill(cluster.port, lambda number: (key(number), os.urandom(900)), KEYS, processes=2)
    require(len(stored) == KEYS, "the keys did not fit")
    time.sleep(8)

    def read():
        path = "/v1/scan?limit=10"
        while (reply := cluster.call("GET", path, node=1)).status == 200:
            path = "/v1/scan?limit=10&cursor=" + json.loads(reply.body.splitlines()[-1])["cursor"]
            time.sleep(2)

    def write():
        while True:
            status = cluster.call("PUT", kv(key(random.randrange(KEYS))), os.urandom(900), node=1).status
            statuses[status] += 1
            time.sleep(0 if status == 200 else 0.2)

    for work in [read] * ("control" not in sys.argv) + [write] * 16:
        threading.Thread(target=work, daemon=True).start()
    refused_s = 0
    for _ in range(60):
        before = statuses[200]
        time.sleep(1)
        refused_s = 0 if statuses[200] > before else refused_s + 1
        require(refused_s < 20, f"no put succeeded for 20 s, and {statuses[507]} got 507")
    return f"{statuses[200]} puts succeeded, and {statuses[507]} got 507"
