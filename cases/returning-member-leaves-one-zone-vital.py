"""Four nodes are in zones a, b, c and a, and n2's drive is away. n3 is down for 58 s, and returns. Then zone a is lost.
n2 and n3 must serve. With `control` n3 stays up. About 100 seconds.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import SLOWDISK, check, disks, judge, parallel, run, wait_for

KEYS = [f"k{number:03}" for number in range(400)]
ZONES = {1: "a", 2: "b", 3: "c", 4: "a"}


@check
def main():
    cluster = Fleet(3, each={node: {"zone": zone} for node, zone in ZONES.items()}, start=False)
    drive = cluster.dir / "drive"
    drive.mkdir()
    cluster.each[2] |= {"storage.capacity": "64MiB", "storage.drive_capacity": "256MiB", "drives": [str(drive)]}
    for node in cluster.founders:
        cluster.configure(node), cluster.init(node)
    run(cluster.binary, "init", "--config", cluster.dir / "n2.toml", "--drive", drive, must=False)
    cluster.start(*cluster.founders), cluster.healthy()
    cluster.fill(KEYS, 180_000), cluster.healthy()
    disks.append(cluster.folder(4)), run(SLOWDISK, "up", cluster.folder(4), "400M", 10)
    cluster.add(4)
    wait_for("n4", lambda: len(cluster.status().get("nodes", ())) == 4, 30)

    time.sleep(1), drive.rename(drive.with_suffix(".aside")), drive.mkdir()
    time.sleep(3)
    if "control" not in sys.argv:
        cluster.kill(3), time.sleep(58), cluster.start(3)
    time.sleep(25)
    cluster.kill(1, 4), time.sleep(8)
    statuses = parallel(lambda key: cluster.call("GET", kv(key), node=3).status, KEYS[::4], 50)
    failed = [status for status in statuses if status != 200]

    return judge(not failed, f"{len(failed)} of {len(statuses)} gets failed, with {set(failed)}")
