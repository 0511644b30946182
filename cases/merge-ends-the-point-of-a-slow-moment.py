"""A folder has a few idle ranges, and one whose last delete has been forgotten. Two of three disks stall for a second
while a reader scans it. Its point is good at first. The folder is then emptied, and its ranges merge. The point must
last for `changes.keep`, but gets 410 within seconds. With `control` no disk stalls. About a minute.
"""

import sys
import threading
import time
from urllib.parse import urlencode

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import SLOWDISK, check, disks, judge, require, run, wait_for

KEEP_S = 24
KEYS = [f"drafts/{number:02}" for number in range(25)]


@check
def main():
    settings = {"range.max_size": "1MiB", "changes.keep": f"{KEEP_S}s", "storage.capacity": None}
    cluster = Fleet(3, settings, start=False)
    for node in cluster.founders:
        disks.append(cluster.folder(node)), run(SLOWDISK, "up", disks[-1], "200M")
        cluster.configure(node), cluster.init(node)
    cluster.start(1, 2, 3), cluster.healthy()
    cluster.fill(KEYS, 100_000)
    wait_for("three ranges", lambda: len(cluster.routes()) >= 3, 30), time.sleep(8)
    cluster.fill(["drafts/old"])
    require(cluster.ask("DELETE", kv("drafts/old")).status == 204, "a delete failed")
    time.sleep(KEEP_S + 10)

    stalled = [] if "control" in sys.argv else disks[1:]
    [run("fsfreeze", "-f", disk) for disk in stalled]
    (thaw := threading.Timer(1, lambda: [run("fsfreeze", "-u", disk) for disk in stalled])).start()
    began, point = time.monotonic(), cluster.page(prefix="drafts/")[1]["point"]
    thaw.join(), time.sleep(1)
    since = lambda: cluster.ask("GET", "/v1/scan?" + urlencode({"prefix": "drafts/", "since": point})).status
    require(since() == 200, "the point was gone before the merge")

    ranges = len(cluster.routes())
    require({cluster.ask("DELETE", kv(key)).status for key in KEYS} == {204}, "a delete failed")
    wait_for("the merges", lambda: len(cluster.routes()) == 1, KEEP_S - 6)
    status, age_s = since(), time.monotonic() - began
    require(age_s < KEEP_S, "the merges took too long")
    return judge(status == 200, f"after {ranges} ranges had merged, a point that was {age_s:.0f} s old got {status}")
