"""A token with only `write` begins to delete a folder of 20,000 keys, while two of three nodes pause for a moment. So the
answer has a cursor, which must not tell it the name of a key that is left. `control` has no pause, and a folder that
goes in one step. It takes about 10 s.
"""

import base64
import json
import os
import re
import signal
import sys
import threading

from lib.access import Secured
from lib.cluster import kv
from lib.harness import check, judge, require


def send(cluster, nodes, number):
    for node in nodes:
        os.kill(cluster.pids[node], number)


@check
def main():
    cluster, is_control = Secured(3), "control" in sys.argv
    for start in range(0, 1000 if is_control else 20_000, 1000):
        lines = (f'{{"put":"inbox/{n:05}-{os.urandom(4).hex()}","size":1}}\nx\n' for n in range(start, start + 1000))
        require(cluster.ask("POST", "/v1/batch", "".join(lines)).status == 200, "a batch failed")
    token = {"Authorization": "Bearer " + cluster.make("/v1/tokens", prefixes=["inbox/"], actions=["write"])["token"]}
    require(cluster.ask("GET", "/v1/scan?prefix=inbox/", headers=token).status == 403, "the token can scan")
    leader = next(leader for *_, leader in cluster.routes() if leader)
    others = [] if is_control else [node for node in cluster.nodes if node != leader]
    send(cluster, others, signal.SIGSTOP)
    threading.Timer(1.1, send, (cluster, others, signal.SIGCONT)).start()
    answer = json.loads(cluster.ask("POST", "/v1/delete-prefix?prefix=inbox/", headers=token, node=leader).body)
    found = re.search(rb"inbox/\d{5}-[0-9a-f]{8}", base64.urlsafe_b64decode(answer.get("cursor", "") + "=="))
    name = found and found[0].decode()
    is_left = name and cluster.ask("GET", kv(name)).status == 200
    return judge(not is_left, f"the answer was {answer}, which names {name or 'no key'}")
