"""Of five nodes, n5 loses its links to the other two members of a range, and still reaches the node that runs
placement. After 50 s it loses its vote there. 20 s later, one of those two dies. docs/placement.md orders a stand-in
when "a member has lost its vote", and docs/faults.md says that the range "then serves through a second failure". So it
must take a put within 15 s. `control` cuts n5 off from all nodes. It takes about two minutes.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require, wait_for
from lib.rest import rest


@check
def main():
    cluster = Fleet(settings={"range.max_size": "1MiB"}, relays=True)
    cluster.add(4, 5)
    values = cluster.fill((f"k{n:03}" for n in range(300)), size=30_000)
    wait_for("a range on n5", lambda: any(5 in route[2] for route in cluster.routes(1)), 60)
    rest(cluster)
    start, _end, members, _ = next(route for route in cluster.routes(1) if 5 in route[2])
    key, (first, second) = min(key for key in values if key >= start), members[:2]
    cluster.cut([5], [1, 2, 3, 4] if "control" in sys.argv else [first, second])
    cluster.down.add(5)
    time.sleep(70)
    voters = next(route[2] for route in reversed(cluster.routes(first)) if route[0] <= key)
    print(cluster.tool("status")[1])
    cluster.kill(second)
    deadline = time.time() + 15
    while (status := cluster.call("PUT", kv(key), b"new", node=first).status) != 200 and time.time() < deadline:
        time.sleep(0.5)
    print(cluster.tool("status")[1].split("\n\n")[0])
    figure = (
        f"a range on {members} had the voters {voters} 70 s after the cut; once n{second} had died, a put gave {status}"
    )
    require(status == 200, figure)
    return figure
