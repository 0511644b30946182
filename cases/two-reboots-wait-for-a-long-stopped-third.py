"""Of nine nodes, one of a range's three is stopped, and has lost its vote a minute later. The other two then reboot
together, while six nodes stay up. Those two have every write, and the six know that `recover`, which needs a quarter of
the nodes, has not run. So nothing is left to wait for, and every key must be served within 40 s. `control` reboots the
two in turn. It takes about two and a half minutes.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, parallel, require, wait_for
from lib.rest import rest


@check
def main():
    cluster = Fleet(settings={"range.max_size": "1MiB", "storage.capacity": "128MiB"})
    cluster.add(*range(4, 10)), cluster.healthy()
    values = cluster.fill((f"k{n:03}" for n in range(60)), 150_000)
    (
        wait_for("replicas on every node", lambda: all(node["replicas"] for node in cluster.healthy()["nodes"]), 90),
        rest(cluster),
    )
    first, second, third = cluster.routes()[1][2]
    cluster.stop(third)
    time.sleep(70)
    refused = lambda: sum(
        status != 200 for status in parallel(lambda key: cluster.call("HEAD", kv(key), timeout=2).status, values, 60)
    )
    for nodes in [[first], [second]] if "control" in sys.argv else [[first, second]]:
        cluster.reboot(*nodes), cluster.start(*nodes)
        end = time.monotonic() + 40
        while (count := refused()) and time.monotonic() < end:
            time.sleep(1)
        print(cluster.tool("status")[1])
        require(
            not count, f"{count} of {len(values)} keys are refused 40 s after the reboots, with eight of nine nodes up"
        )
        time.sleep(5)
    require(not cluster.wrong(values), "a value is wrong")
    return "every key is served"
