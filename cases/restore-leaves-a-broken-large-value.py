"""Six nodes. A value of 20 MiB is put and backed up while one node of the range that gets its pieces is down. That
range's other two disks are lost, and `recover` names the value. The operator restores it with `--overwrite`, as
docs/recovery.md says. That must bring it back, or fail. `control` deletes the key first. It takes about three minutes.
"""

import itertools
import random
import re
import sys
import time

from lib.cluster import kv
from lib.harness import MIB, check, judge, require
from lib.two_sites import Site


@check
def main():
    site = Site({"range.max_size": "2MiB"}, nodes=3)
    site.add(4, 5, 6)
    site.healthy()
    site.fill((f"doc/{number:03}" for number in range(100)), 200_000)
    time.sleep(20)
    first, *others = site.routes()

    def spared(lost):
        return [route for route in others if len(set(lost) & set(route[2])) < 2]

    lost = max(itertools.combinations(first[2], 2), key=lambda lost: len(spared(lost)))
    (behind,), key, value = set(first[2]) - set(lost), spared(lost)[0][0] + "/film", random.randbytes(20 * MIB)
    site.kill(behind)
    time.sleep(3)
    site.put(key, value)
    site.must("backup", "", "monday.tar")
    site.kill(*lost)
    site.erase(*lost)
    site.start(behind)
    time.sleep(5)
    code = re.search(r"--accept-data-loss (\w+)", site.tool("recover")[1])
    require(code, "`recover` gave no code")
    require(key in site.must("recover", "--accept-data-loss", code[1]), "the value has lost no piece")
    site.start(*lost)
    site.healthy()
    if "control" in sys.argv:
        site.must("rm", key)
    status, said = site.tool("restore", "monday.tar", "--prefix", key, "--overwrite")
    reply = site.call("GET", kv(key))
    return judge(status or reply.body == value, f"a get gives {reply.status}, after exit {status}: {said}")
