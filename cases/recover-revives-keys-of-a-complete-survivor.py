#!/usr/bin/env python3
"""While n3 is stopped, documents are moved across ranges. Some were saved just before, and the others are then deleted or
overwritten. n3 catches up, and `verify` passes. All nodes are then killed, two disks are lost, and `recover` goes on from n3.
That had every write, so no key may come back. `control` waits for n3's next checkpoint first. It takes about two minutes.
"""

import json
import re
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, require, wait_for

COUNT = 30


@check
def main():
    fleet = Fleet(settings={"range.max_size": "1MiB"})
    fleet.fill((f"k{n:03}" for n in range(COUNT)), 150_000)
    wait_for("splits", lambda: len(fleet.routes()) > 3, 60)
    time.sleep(8)
    moves = [(f"k{n:03}/draft", f"k{(n + COUNT // 2) % COUNT:03}/final") for n in range(COUNT)]
    fleet.fill((old for old, _ in moves), 3000)
    time.sleep(2)
    fleet.stop(3)
    for number, (old, new) in enumerate(moves):
        if number % 3 == 0:
            fleet.fill([old], 3000)
        reply = fleet.ask("POST", "/v1/batch", json.dumps({"move": old, "to": new}) + "\n")
        require(reply.status == 200, f"a move got {reply.status}")
        if number % 3 == 1:
            fleet.fill([new], 3000)
        if number % 3 == 2:
            require(fleet.ask("DELETE", kv(new)).status == 204, "a delete failed")
    fleet.start(3)
    fleet.healthy()
    fleet.command("verify")
    time.sleep(40 if "control" in sys.argv else 1)
    before = {record["key"] for record in fleet.scan()}
    fleet.kill(1, 2, 3)
    fleet.erase(1, 2)
    fleet.start(3)
    time.sleep(5)
    preview = fleet.tool("recover")[1]
    code = re.search(r"--accept-data-loss (\w+)", preview)
    require(code, preview)
    status, said = fleet.tool("recover", "--accept-data-loss", code[1])
    require(status == 0, said)
    back = {record["key"] for record in fleet.scan()} - before
    torn = said.count("only some of its keys")
    return judge(not back, f"{len(back)} of {COUNT} documents have a name back, and {torn} lines call a batch torn")
