"""Four nodes are all up, and the clocks of two are two minutes fast. Every put under a rule of expiry then gets 503, with
the words "no majority". `HEALTHY` promises that puts are taken, but `status` says it, and names no clock. With `control`
only one clock is fast. About 20 seconds.
"""

import sys
import time
from pathlib import Path

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, require

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
FAST = ("env", f"LD_PRELOAD={FAKETIME}", "FAKETIME=+120", "FAKETIME_DONT_FAKE_MONOTONIC=1")


@check
def main():
    cluster = Fleet(4)
    require(cluster.ask("PUT", "/v1/rules/drafts/", b'{"history":{"for":"30d"}}').status < 300, "no rule")
    for node in (4,) if "control" in sys.argv else (3, 4):
        cluster.healthy(), cluster.stop(node), cluster.start(node, wrapper=FAST), time.sleep(3)
    time.sleep(3)
    statuses = {cluster.call("PUT", kv("drafts/plan"), b"text", node=node).status for node in cluster.nodes}
    _, said = cluster.tool("status")
    names_clock = "clock" in said
    figure = f"puts got {statuses}; status says {said.split(':')[0]}, and names {'a' if names_clock else 'no'} clock"
    return judge(statuses == {200} or not said.startswith("HEALTHY"), figure)
