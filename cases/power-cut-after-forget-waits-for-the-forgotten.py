"""One node of four is drained, stopped, forgotten and erased. The other three lose power just after `forget` has
succeeded, and all come back. They must serve. `control` waits 8 s before the power cut. It is a race, so up to four
nodes join and leave in turn. It takes up to a minute.
"""

import sys
import time
from contextlib import suppress

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import Short, check, require, wait_for


@check
def main():
    cluster = Fleet()
    cluster.fill(["doc"])
    for node in range(4, 8):
        cluster.add(node), cluster.healthy(), time.sleep(2)
        cluster.command("node", "drain", f"n{node}")
        cluster.stop(node)
        wait_for("a forget", lambda: cluster.tool("node", "forget", f"n{node}")[0] == 0, 30)
        time.sleep(8 if "control" in sys.argv else 0)
        cluster.reboot(1, 2, 3)
        cluster.nodes.remove(node), cluster.erase(node)
        cluster.start(1, 2, 3)
        with suppress(Short):
            cluster.healthy(25)
        status = cluster.call("GET", kv("doc")).status
        require(
            status == 200,
            f"with all three nodes up, a get gave {status}; status lists {[it['name'] for it in cluster.status()['nodes']]}",
        )
    return "the cluster served after each of four power cuts"
