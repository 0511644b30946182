"""F1, placement.md: writes go on while the system range is down. Of five nodes, two of the system range's die. The
other three processes restart in turn. A range that has all three of them, and is under a history rule, must take
writes. `control` sets no rule. It takes about 70 s.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require, wait_for
from lib.undone_rule import keys_of


@check
def main():
    cluster = Fleet(3, {"range.max_size": "1MiB", "storage.capacity": "128MiB"})
    cluster.add(4, 5), cluster.healthy()
    "control" in sys.argv or cluster.command("rule", "set", "doc/", "--history")
    values = cluster.fill((f"doc/{n:03}" for n in range(300)), size=50_000)
    find = lambda: [key for route in cluster.routes(3) if route[2] == [3, 4, 5] for key in keys_of(route, values)]
    wait_for("set-up: a range on n3, n4 and n5", find, 90), time.sleep(15), cluster.healthy()
    key = find()[0]
    cluster.kill(1, 2), time.sleep(3)
    require(cluster.call("GET", "/v1/rules").status != 200, "set-up: the system range has moved")
    before = cluster.call("PUT", kv(key), b"before").status
    for node in (3, 4, 5):
        cluster.kill(node), cluster.start(node), time.sleep(6)
    puts = [cluster.call("PUT", kv(key), b"after", node=node) for node in (3, 4, 5) * 2]
    figure = f"a put got {before} before the restarts, and {[it.status for it in puts]} after them {puts[-1].body[:90]}; a get gets {cluster.call('GET', kv(key)).status}"
    require(puts[-1].status == 200, figure)
    return figure
