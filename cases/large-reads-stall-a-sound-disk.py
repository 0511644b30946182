"""Three sound disks take 2 MiB/s each, and hold three values of 15 MiB. `verify` must pass, and needs 25 to 40 s to read them.
But each such read counts as a stall, which ends the check, so it begins again and again. With `control` the same bytes are in
values of 1 MiB. About 100 seconds.
"""

import sys
import threading

from lib.fleet import Fleet
from lib.harness import SLOWDISK, check, disks, judge, run


@check
def main():
    cluster = Fleet(3, {"storage.capacity": None}, start=False)
    for node in cluster.founders:
        disks.append(cluster.folder(node)), run(SLOWDISK, "up", cluster.folder(node), "700M")
        cluster.configure(node), cluster.init(node)
    cluster.start(*cluster.nodes), cluster.healthy()
    size_mib = 1 if "control" in sys.argv else 15
    cluster.fill([f"k{number}" for number in range(45 // size_mib)], size_mib << 20), cluster.healthy()
    for node in cluster.nodes:
        run(SLOWDISK, "cap", cluster.folder(node), 2)
    stalled, ended = set(), threading.Event()

    def watch():
        while not ended.wait(0.2):
            stalled.update(it["name"] for it in cluster.status().get("nodes", ()) if it["metrics"]["disk"]["stalled"])

    threading.Thread(target=watch, daemon=True).start()
    code, _ = cluster.tool("verify", timeout=80)
    ended.set()
    outcome = "did not end in 80 s" if code is None else f"exited {code}"
    return judge(code == 0 and not stalled, f"verify {outcome}; these disks counted as stalled: {sorted(stalled)}")
