"""Two nodes join a cluster of three, and n3 is drained. While replicas are on their way, n1 dies. 70 s later n2 dies
too. docs/faults.md: once a node has been silent for 50 s, "each of its ranges gets a stand-in", and "then serves
through a second failure". Three nodes are still up, and n3 has every value. So every range must take a put within 10 s
of the second death. `control` lets the drain and all other moves end first, and then kills n1 and n2 in the same way.
It takes about 100 s.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, parallel, product, require, wait_for
from lib.rest import rest


@check
def main():
    cluster = Fleet(settings={"storage.capacity": "1GiB", "range.max_size": "16MiB"})
    values = cluster.fill((f"k{n:04}" for n in range(400)), size=300_000)
    cluster.healthy()
    cluster.add(4, 5)
    wait_for("the new nodes", lambda: sum(node["up"] for node in cluster.status().get("nodes", ())) == 5, 30)
    drain = cluster.spawn(
        "drain.log", product(), "--endpoint", f"http://127.0.0.1:{cluster.port + 2}", "node", "drain", "n3"
    )
    if "control" in sys.argv:
        require(drain.wait(120) == 0, "the drain failed")
        rest(cluster)
    else:
        wait_for("the drain", lambda: any(node["draining"] for node in cluster.status().get("nodes", ())), 30)
        time.sleep(0.3)
        wait_for(
            "a copy under way",
            lambda: cluster.metric(4, "replicas_recovering") and cluster.metric(5, "replicas_recovering"),
            30,
        )
    cluster.kill(1)
    time.sleep(70)
    routes = cluster.routes()
    short = sum(len(route[2]) < 3 for route in routes)
    print(cluster.tool("status")[1])
    cluster.kill(2)
    time.sleep(10)
    firsts = [
        min(key for key in values if key >= start)
        for start, end, *_ in routes
        if any(start <= key < (end or "~") for key in values)
    ]
    refused = [
        status
        for status in parallel(lambda key: cluster.call("PUT", kv(key), b"new").status, firsts, 64)
        if status != 200
    ]
    print(cluster.tool("status")[1].split("\n\n")[0])
    figure = (
        f"70 s after the first death, {short} of {len(routes)} ranges had only two voters; "
        f"10 s after the second, {len(refused)} refused a put {sorted(set(refused))}"
    )
    require(not refused, figure)
    return figure
