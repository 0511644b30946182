"""Three zones have a replica each. n1 is drained to n4, in its own zone, and during the copies n2's drive is unmounted.
Those moves can't end, and leave n4 as a fourth voter. Then the zone of n1 and n4 is lost. n2 and n3 must serve, but are
only two of four. With `control` the drive goes before the drain. About 80 seconds.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import SLOWDISK, check, disks, judge, parallel, require, run, wait_for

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
    unmount = lambda: (drive.rename(drive.with_suffix(".aside")), drive.mkdir())
    if "control" in sys.argv:
        unmount(), time.sleep(4)
    disks.append(cluster.folder(4)), run(SLOWDISK, "up", cluster.folder(4), "400M", 10)
    cluster.add(4)
    wait_for("n4", lambda: len(cluster.status().get("nodes", ())) == 4, 30)
    require(cluster.ask("PUT", "/v1/drains/n1", b"").status < 300, "no drain")
    if "control" not in sys.argv:
        time.sleep(1), unmount()
    time.sleep(45)
    print(sum(len(nodes) > 3 for _, _, nodes, _ in cluster.routes()), "ranges have four members")
    cluster.kill(1, 4), time.sleep(8)
    statuses = parallel(lambda key: cluster.call("GET", kv(key), node=3).status, KEYS[::4], 50)
    print(cluster.tool("status", node=3)[1])
    failed = [status for status in statuses if status != 200]
    return judge(not failed, f"{len(failed)} of {len(statuses)} gets failed, with {set(failed)}")
