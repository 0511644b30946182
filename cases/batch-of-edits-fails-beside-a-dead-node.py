"""Three nodes are 20 ms apart, there and back, and one follower is killed. A thousand keys are put, and a batch then
appends a byte to each. Two of three replicas must serve it, but the leader checks the keys' bases one after another, and
runs out of time at every try. With `control` no node is killed. About 30 seconds.
"""

import json
import os
import sys
import time

from lib.fleet import Fleet
from lib.harness import check, judge, require, wait_for

KEYS = [f"drafts/{number:04}" for number in range(1000)]


def line(**fields):
    return json.dumps(fields).encode() + b"\n"


@check
def main():
    cluster = Fleet(relays=True)
    cluster.delay_s = 0.01
    time.sleep(2)
    leader = wait_for("a leader", lambda: cluster.routes()[0][3], 10)
    if "control" not in sys.argv:
        cluster.kill(next(node for node in cluster.nodes if node != leader))
    puts = b"".join(line(put=key, size=600) + os.urandom(600) + b"\n" for key in KEYS)
    require(cluster.ask("POST", "/v1/batch", puts, node=leader).status == 200, "the puts failed")
    time.sleep(2)
    appends, answers = b"".join(line(edit=key, size=9) + b"end 0 1\nx\n" for key in KEYS), []
    for _ in range(2):
        began = time.monotonic()
        status = cluster.call("POST", "/v1/batch", appends, node=leader, timeout=20).status
        answers.append(f"{status} after {time.monotonic() - began:.1f} s")
        if status == 200:
            break
    sizes = {row["size"] for row in cluster.scan(prefix="drafts/")}
    return judge(status == 200, f"the batch got {', '.join(answers)}; the values have {sizes} bytes")
