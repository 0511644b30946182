"""Of seven nodes, a range's two followers hang, and die. Its leader takes a put with a stored key, and can't commit it.
The key is then revoked. If that gets 204, the put must not apply once one follower is back. With `control` the put
is sent after the revocation. It takes about a minute.
"""

import json
import sys
import time

from lib.cluster import kv
from lib.crowds import crc64_nvme
from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet(7, settings={"range.max_size": "1MiB"})
    cluster.require_credentials()
    cluster.fill((f"doc/{n:03}" for n in range(150)), 100_000)
    time.sleep(20)
    made = json.loads(cluster.ask("POST", "/v1/keys", '{"role":"read-write"}').body)
    system = json.loads(cluster.ask("POST", "/v1/maintenance", '{"Routes":{"start":[],"end":[1]}}').body)
    ids = {member["node"] for member in system["Routes"]["routes"][0]["range"]["members"]}
    keepers = {node for node in cluster.nodes if crc64_nvme(b"n%d" % node) in ids}
    suits = [route for route in cluster.routes()[1:] if not (set(route[2]) - {route[3]}) & keepers]
    require(suits, "no range suits")
    start, _, nodes, leader = suits[0]
    key, followers = start + "!", set(nodes) - {leader}
    put = lambda: cluster.call("PUT", kv(key), b"x", {"Authorization": "Bearer " + made["token"]}, node=leader).status
    require(put() == 200 and cluster.ask("DELETE", kv(key)).status == 204, "the key does not work")
    for node in followers:
        cluster.pause(node)
    status = None if "control" in sys.argv else put()
    cluster.kill(*followers)
    revoked = cluster.call("DELETE", "/v1/keys/" + made["key"]["id"], node=leader).status
    status = status or put()
    cluster.start(min(followers))
    cluster.ask("PUT", kv(key + "!"), b"commits all before it")
    found = cluster.ask("GET", kv(key)).status
    figure = f"the put got {status}, the revocation {revoked}, and a get afterwards {found}"
    require(revoked != 204 or found == 404, figure)
    return figure
