"""Under 0.3.0, n4 is drained and forgotten. The others are upgraded to 0.4.0, then to this release. n4's folder is then
started with this release, and must stay out. With `control`, n4 is upgraded too before it is forgotten. It takes about
a minute.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, released, require, wait_for
from lib.steps import finish_upgrade, upgrade, written_off


@check
def main():
    cluster = Fleet(4, binary=released("0.3.0"))
    if "control" in sys.argv:
        upgrade(cluster, released("0.4.0"))
    cluster.tool("node", "drain", "n4")
    cluster.stop(4)
    wait_for("forget", lambda: cluster.tool("node", "forget", "n4")[0] == 0, 60)
    time.sleep(8)
    for binary in [released("0.4.0"), None]:
        upgrade(cluster, binary)
        finish_upgrade(cluster)
    cluster.start(4)
    off = written_off(cluster, [4], 10)
    names = sorted(node["name"] for node in wait_for("the status", cluster.status, 30)["nodes"])
    figure = f"the status lists {names}; written off: {off}"
    require("n4" not in names, figure)
    return figure
