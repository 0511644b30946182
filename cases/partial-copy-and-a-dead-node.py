"""n3 has a capacity of 80 MiB, and is stopped while its peers take 100 MB of small keys with attributes. It returns,
and copies what fits. Then n1 dies. Two of three must serve gets and deletes. n1 then starts empty, and no key may be
wrong. The gets are served, and the deletes are not. With `control` n3 is large enough. About 2 minutes.
"""

import os
import sys
import time
from collections import Counter

from lib.cluster import kv
from lib.disks import fill, summary
from lib.fleet import Fleet
from lib.harness import check, judge, parallel, require

KEYS = 14_000


@check
def main():
    cluster = Fleet(
        settings={"storage.capacity": "400MiB"},
        each={3: {"storage.capacity": "400MiB" if "control" in sys.argv else "80MiB"}},
    )
    cluster.stop(3), time.sleep(4)
    saved = fill(
        cluster.port,
        lambda n: (f"d/{n:06}", b"%d" % n),
        most=KEYS,
        headers=lambda n: {"Oncekv-Attributes": "note=" + os.urandom(3500).hex()},
        seconds=60,
    )
    require(len(saved) == KEYS, f"only {len(saved)} were saved")
    cluster.start(3), time.sleep(25)
    print(
        summary(cluster.folder(3)),
        cluster.tool("status", node=2)[1],
        cluster.tool("node", "can-stop", "n1", node=2),
        sep="\n",
    )

    def look(when, salt):
        def ask(n):
            got = cluster.call("GET", kv(f"d/{n:06}"), node=2)
            return "right" if got.body == b"%d" % n else got.status, cluster.call(
                "DELETE", kv(f"d/{n + salt:06}"), node=2
            ).status

        seen = Counter(parallel(ask, range(0, KEYS, 350), 40))
        print(when, dict(seen), cluster.tool("status", node=2)[1][:1500], sep="\n")
        return dict(seen)

    cluster.kill(1), time.sleep(10)
    dead = look("with n1 dead", 1)
    cluster.erase(1), cluster.start(1), time.sleep(25)
    empty = look("with n1 empty", 2)
    return judge(
        dead == empty == {("right", 204): 40},
        f"get and delete give {dead} while n1 is dead, and {empty} once it has started empty",
    )
