"""A range splits between `ada` and `zoe`, and `zoe` is deleted. `purge` should erase that name, but the range's bound
keeps its beginning. `control` deletes nothing. It takes about a minute."""

import sys

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import MIB, check, require, wait_for


@check
def main():
    cluster = Fleet(founders=1, settings={"range.max_size": "1MiB"})
    cluster.fill(["ada", "zoe"], MIB)
    wait_for("a split", lambda: len(cluster.routes()) > 1, 30)
    if "control" not in sys.argv:
        require(cluster.ask("DELETE", kv("zoe")).status == 204, "the delete failed")
    status, said = cluster.tool("purge")
    figure = f"purge exited {status}: {said}"
    require(status == 0, figure)
    return figure
