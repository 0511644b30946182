"""n3 is drained, and its replicas go to n4. During a copy, n4's disk stalls for good, and its process stays up. n5 then
joins, with an empty disk. docs/placement.md: a stalled node "gets no new replica". docs/operations.md: "A drain moves
every replica off a node". Three sound hosts are left, so the drain must end within 90 s. `repair.after` is 20 s.
`control` kills n4 instead of stalling it. It needs root, losetup and fsfreeze, and takes up to two minutes.
"""

import signal
import sys

from lib.filesystems import make_disk
from lib.fleet import Fleet
from lib.harness import check, require, run, wait_for


@check
def main():
    cluster = Fleet(
        settings={"storage.capacity": "512MiB", "range.max_size": "64MiB", "repair.after": "20s"}, relays=True
    )
    values = cluster.fill((f"k{n:03}" for n in range(100)), size=60_000)
    make_disk(cluster.folder(4), "ext4", 600)
    cluster.add(4)
    cluster.healthy()
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):  # the disk must be thawed first
        signal.signal(number, lambda *_: require(False, "stopped by a signal"))
    cluster.delay_s = 0.05  # so that the copy takes some seconds
    require(cluster.tool("node", "drain", "n3", "--no-wait")[0] == 0, "the drain was refused")
    piece = values["k000"][100:132]
    wait_for(
        "a copy under way",
        lambda: any(piece in file.read_bytes() for file in cluster.folder(4).glob("*.*") if file.is_file()),
        30,
    )
    try:
        cluster.kill(4) if "control" in sys.argv else run("fsfreeze", "--freeze", cluster.folder(4))
        cluster.down.add(4)
        cluster.delay_s = 0
        cluster.add(5)
        code, said = cluster.tool("node", "drain", "n3", timeout=90)
        print(said), print(cluster.tool("status")[1])
        replicas = {node["name"]: node["replicas"] for node in cluster.status()["nodes"]}
        figure = f"the drain {'did not end in 90 s' if code is None else f'exited {code}'}; the nodes have these replicas: {replicas}"
        require(code == 0 and not cluster.wrong(values), figure)
        return figure
    finally:
        run("fsfreeze", "--unfreeze", cluster.folder(4), must=False)
