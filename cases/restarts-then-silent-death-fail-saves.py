"""A range's two followers are restarted in turn, and the cluster is healthy again. Its leader then falls silent, while
eight clients save through a fourth node. docs/faults.md: "a save waits for under a second, and then succeeds". So none
may fail. `control` restarts no follower. It takes about 40 s.
"""

import sys
import threading
import time
from collections import Counter

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, parallel, require, wait_for
from lib.rest import rest


@check
def main():
    cluster = Fleet()
    cluster.add(4), rest(cluster)
    restart = lambda node: (cluster.stop(node), cluster.start(node), rest(cluster))
    restart(cluster.routes()[0][3])  # for a term that every member has seen begin

    def leader_stays():
        ((_, _, members, leader),) = cluster.routes()
        for node in () if "control" in sys.argv else set(members) - {leader}:
            restart(node)
        return cluster.routes()[0][2:] == (members, leader) and (members, leader)

    members, leader = wait_for("a leader that stays through the restarts", leader_stays, 120)
    (outsider,) = set(cluster.nodes) - set(members)
    end, answers = time.monotonic() + 5, []

    def save(client):
        while time.monotonic() < end:
            answers.append(cluster.call("PUT", kv(f"doc{client}"), b"x", node=outsider).status)
            time.sleep(0.05)

    threading.Timer(2, cluster.pause, [leader]).start()
    parallel(save, range(8))
    figure = f"the saves got {dict(Counter(answers))}"
    require(set(answers) == {200}, figure)
    return figure
