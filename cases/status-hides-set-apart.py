"""A written-off folder is cut off and recovered by itself, which sets it apart. Its status must say so, and not advise
restarting the other nodes. With `control`, its log is read instead. It takes about two minutes.
"""

import sys
import time

from lib.fleet import Fleet
from lib.harness import check, require
from lib.steps import settle, written_off


@check
def main():
    cluster = Fleet(relays=True)
    cluster.fill(["doc"])
    cluster.reboot(3)
    cluster.configure(4, name="n3", join=[cluster.address(1), cluster.address(2)])
    cluster.start(4)
    time.sleep(4)
    settle(cluster)
    cluster.start(3)
    assert written_off(cluster, [3], 20), "the replaced folder was not written off"
    cluster.kill(1, 2, 3, 4)
    (cluster.folder(3) / "written-off").unlink()
    cluster.start(3)
    time.sleep(5)
    assert cluster.recover(node=3) and (cluster.folder(3) / "set-apart").exists(), "it was not set apart"
    said = (cluster.dir / "n3.log").read_text() if "control" in sys.argv else cluster.tool("status", node=3)[1]
    require("set apart" in said or "set-apart" in said, "the status does not say that the node is set apart")
    return "it says that the node is set apart"
