"""Six nodes lie in three zones, behind a balancer that checks `/readyz`. Zone c is being drained, so copies are on
their way into the other two. `can-stop --zone a` says YES, and that zone's nodes get SIGTERM at once. The copies end
while they stop, and each of those ranges then has two of its three replicas in the stopped zone. `control` drains
nothing. It takes about a minute.
"""

import sys
import threading
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import MIB, check, judge, parallel, wait_for


@check
def main():
    zones = {node: {"zone": "abc"[(node - 1) % 3]} for node in range(1, 7)}
    fleet = Fleet(3, {"range.max_size": "32MiB", "storage.capacity": "512MiB"}, each=zones)
    fleet.add(4, 5, 6), fleet.healthy()
    values = fleet.fill((f"k{number:03}" for number in range(120)), MIB)

    def balance():
        while True:
            parallel(lambda node: fleet.call("GET", "/readyz", node=node), (1, 4)), time.sleep(2)

    threading.Thread(target=balance, daemon=True).start()
    for _ in range(6):  # a small range may have moved already, and the answer is then rightly NO
        seen = []
        rests = lambda: seen.append(fleet.status().get("ranges_moving")) or seen[-30:] == [0] * 30
        wait_for("rest", rests, 120), fleet.healthy()
        if "control" not in sys.argv:
            fleet.command("node", "drain", "--zone", "c", "--no-wait")
            wait_for("a move", lambda: fleet.status()["ranges_moving"], 20)
        moving = fleet.status()["ranges_moving"]
        status, said = fleet.tool("node", "can-stop", "--zone", "a")
        if status == 0:
            break
        fleet.command("node", "undrain", "--zone", "c")
    else:
        return said
    parallel(fleet.stop, (1, 4))
    refused = sum(parallel(lambda key: fleet.call("GET", kv(key), node=2).status != 200, values, 120))
    print(fleet.tool("status", node=2)[1])
    return judge(not refused, f"with {moving} ranges moving it said {said!r}, and {refused} of 120 gets then failed")
