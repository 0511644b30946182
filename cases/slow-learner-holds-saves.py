"""Two keys get 40 saves of 150 KB a second. A fourth node joins, its disk slows to 1 MiB/s, and a founder is drained.
One slow disk must not hold saves, and the three voters are well. But once the new node has its copy and trails, the
range's puts wait for it, up to 0.7 s each, though `status` names it as slow. With `control` its disk stays fast.
About 60 seconds.
"""

import os
import sys
import threading
import time

from lib.cluster import kv
from lib.disks import Link
from lib.fleet import Fleet
from lib.harness import SLOWDISK, check, disks, judge, require, run

WRITERS, HELD_S, WATCH_S = 40, 0.4, 45


@check
def main():
    cluster, saves, stop = Fleet(3, {"storage.capacity": "1GiB"}), [], threading.Event()

    def save(number):
        link, due = Link(cluster.port + number % 3), time.monotonic() + number / WRITERS
        while not stop.wait(max(0, due - time.monotonic())):
            began = time.monotonic()
            status = link.call("PUT", kv(f"k{number % 2}"), os.urandom(150_000)).status
            saves.append((began, time.monotonic() - began, status))
            due = max(due + 1, time.monotonic())

    for number in range(WRITERS):
        threading.Thread(target=save, args=(number,), daemon=True).start()
    time.sleep(6)
    disks.append(cluster.folder(4)), run(SLOWDISK, "up", cluster.folder(4), "1200M")
    cluster.add(4), cluster.healthy()
    run(SLOWDISK, "cap", cluster.folder(4), 0 if "control" in sys.argv else 1)
    require(cluster.ask("PUT", "/v1/drains/n1", b"").status < 300, "no drain")
    saves.clear(), time.sleep(WATCH_S), stop.set()
    slow = [node["name"] for node in cluster.status()["nodes"] if node.get("slow")]
    run(SLOWDISK, "cap", cluster.folder(4), 0)
    require({status for _, _, status in saves} == {200}, "a save failed")
    held = [began for began, took, _ in saves if took > HELD_S]
    seconds = len(set(map(int, held)))
    figure = f"{len(held)} of {len(saves)} saves took over {HELD_S} s, in {seconds} of {WATCH_S} seconds; slow: {slow}"
    return judge(seconds < 12, figure)
