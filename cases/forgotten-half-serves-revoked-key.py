"""Three of six nodes are drained, cut off while they run, and forgotten. A key is then revoked. Those nodes must refuse
it, or have no answer. They have no replicas, so it asks them for their metrics. `control` forgets none. It takes about
a minute.
"""

import json
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require, wait_for


@check
def main():
    cluster, half = Fleet(6, relays=True), (4, 5, 6)
    for node in half:
        wait_for("a drain", lambda: cluster.tool("node", "drain", f"n{node}", node=1)[0] == 0, 60)
    cluster.fill(["doc"])
    cluster.require_credentials()
    made = json.loads(cluster.ask("POST", "/v1/keys", '{"role":"admin"}').body)
    ask = lambda path: cluster.call("GET", path, None, {"Authorization": "Bearer " + made["token"]}, node=4).status
    wait_for("a key that works", lambda: ask("/metrics") == 200, 20)
    time.sleep(5)
    cluster.cut([1, 2, 3], half)
    for node in () if "control" in sys.argv else half:
        wait_for("a forget", lambda: cluster.call("DELETE", f"/v1/nodes/n{node}", node=1).status == 204, 30)
    time.sleep(5)
    revoked = [cluster.call("DELETE", "/v1/keys/" + made["key"]["id"], node=1).status for _ in range(2)]
    time.sleep(5)
    metrics, value = ask("/metrics"), ask(kv("doc"))
    figure = f"the revocations got {revoked}; on a node beyond the cut, the key then got {metrics} for metrics and {value} for a value"
    require(204 not in revoked or 200 not in (metrics, value), figure)
    return figure
