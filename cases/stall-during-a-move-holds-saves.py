"""A leader's disk stalls, and its range is then told to take a new member, for a drain. A leader whose disk stalls is
replaced within 200 ms, so a save that follows must take under 600 ms. It is a race, so it has four tries. `control`
drains no node. It needs root, losetup and fsfreeze, and takes about a minute.
"""

import json
import signal
import sys
import time

from lib.cluster import kv
from lib.crowds import crc64_nvme
from lib.filesystems import make_disk
from lib.fleet import Fleet
from lib.harness import check, require, run
from lib.rest import rest


@check
def main():
    cluster, took_ms = Fleet(8, {"range.max_size": "1MiB", "storage.capacity": None}, start=False), []
    for node in cluster.founders:
        make_disk(cluster.folder(node), "ext4", 192), cluster.configure(node), cluster.init(node)
    cluster.start(*cluster.nodes), cluster.healthy()
    cluster.fill((f"k{n:03}" for n in range(60)), 150_000)
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):  # the disk must be thawed first
        signal.signal(number, lambda *_: require(False, "stopped by a signal"))
    for wait_s in (0.3, 0.5, 0.7, 0.9):
        rest(cluster)
        system = json.loads(cluster.ask("POST", "/v1/maintenance", '{"Routes":{"start":[],"end":[1]}}').body)["Routes"][
            "routes"
        ][0]
        placer = next(node for node in cluster.nodes if crc64_nvme(b"n%d" % node) == system["leader"])
        start, _, members, leader = next(route for route in cluster.routes()[1:] if route[3] != placer)
        follower = min(set(members) - {leader, placer})
        run("fsfreeze", "--freeze", cluster.folder(leader))
        try:
            if "control" not in sys.argv:
                cluster.spawn(
                    "drain.txt",
                    cluster.binary,
                    "node",
                    "drain",
                    f"n{follower}",
                    "--endpoint",
                    f"http://127.0.0.1:{cluster.port + placer - 1}",
                )
            time.sleep(wait_s)
            began = time.monotonic()
            require(cluster.call("PUT", kv(start + "!"), b"x", node=placer).status == 200, "a save failed")
            took_ms.append(round(1000 * (time.monotonic() - began)))
        finally:
            run("fsfreeze", "--unfreeze", cluster.folder(leader), must=False)
    figure = f"the saves took {took_ms} ms"
    require(max(took_ms) < 600, figure)
    return figure
