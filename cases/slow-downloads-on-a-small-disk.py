"""340 clients of one node each download a different value of 8 MiB, at 16 KB a second, and ask again if they are
refused. That is more than the temporary files may take of its disk of 3 GiB. Another client's gets and puts of 10
MiB must still succeed. With `control`, there are 60 slow clients. It takes about a minute.
"""

import os
import sys
import threading
import time
from contextlib import suppress

from lib.cluster import Cluster, kv
from lib.crowds import connect, plain
from lib.harness import MIB, check, judge, parallel, require

CLIENTS = 60 if "control" in sys.argv else 340


def download(port, number, served):
    for _ in range(20):
        with suppress(OSError), connect(port, window=16_000) as link:
            link.sendall(plain("GET", f"/v1/kv/film-{number}"))
            if link.recv(16_000).startswith(b"HTTP/1.1 200"):
                served.append(number)
                for _ in range(120):
                    time.sleep(1)
                    link.recv(16_000)
        time.sleep(1)


@check
def main():
    cluster, report, served = Cluster(disk_mib=3072), os.urandom(10 * MIB), []
    film = os.urandom(MIB // 16).hex().encode()[:4000] * (8 * MIB // 4000)  # it compresses, which spares the disk
    require(
        set(parallel(lambda number: cluster.ask("PUT", kv(f"film-{number}"), film).status, range(CLIENTS), 4)) == {200},
        "a put failed",
    )
    require(cluster.ask("PUT", kv("report"), report).status == 200, "a put failed")
    for number in range(CLIENTS):
        threading.Thread(target=download, args=(cluster.port, number, served), daemon=True).start()
        time.sleep(0.05)
    time.sleep(20)
    statuses = [
        cluster.call(method, kv("report"), body, node=1).status
        for _ in range(3)
        for method, body in (("GET", None), ("PUT", report))
    ]
    figure = f"with {len(served)} of {CLIENTS} slow downloads under way, another client's gets and puts got {statuses}"
    return judge(set(statuses) == {200}, figure)
