"""Another program fills the nodes' file systems, and one value is damaged on all three nodes, so that reads of it get
503. `DEGRADED` means that every key can be read (docs/operations.md). So within 40 s the status must be `UNAVAILABLE`.
`control` fills nothing. It needs root and losetup, and takes about a minute.
"""

import os
import sys
import time

from lib.cluster import Cluster, kv
from lib.field import attempt
from lib.harness import MIB, check, require, run, wait_for
from lib.remains import files_with


@check
def main():
    cluster, value = Cluster(disk_mib=128), os.urandom(500_000)
    require(
        cluster.ask("PUT", kv("photo"), value).status == cluster.ask("PUT", kv("other0"), b"x").status == 200,
        "a put failed",
    )
    for node in cluster.nodes:
        cluster.stop(node)
    for name in files_with(cluster, value[250_000:250_032]):
        with open(cluster.dir / name, "r+b") as file:
            file.seek(file.read().index(value[250_000:250_032])), file.write(bytes(100_000))
    [cluster.start(node) for node in cluster.nodes]
    wait_for("a cluster that serves", lambda: cluster.call("HEAD", kv("other0")).status == 200, 60)
    if "control" not in sys.argv:
        for node in cluster.nodes:
            run("dd", "if=/dev/zero", f"of={cluster.folder(node)}/filler", "bs=64k", must=False)
        wait_for(
            "a full cluster", lambda: cluster.call("PUT", kv(f"other{time.time()}"), os.urandom(MIB)).status == 507, 40
        )
    time.sleep(3)
    reads = lambda: {cluster.call("GET", kv("photo"), node=node).status for node in cluster.nodes}
    require(reads() == {503}, f"reads of the damaged value got {reads()}")
    said = lambda: attempt(cluster, "status")[1].split("\n\n")[0].replace("\n", "; ")
    wait_for(
        lambda: f"reads get {reads()}, and the status says: {said()}",
        lambda: cluster.status().get("health") == "unavailable",
        40,
    )
    return said()
