"""Under 0.3.0, a cluster with one founder is recovered onto n1, whose folder is then copied, and grows to three again.
All are upgraded. n1's disk comes back as that copy, behind a cut, and a client writes to it. Once the link is back,
the keys that three replicas held must be there. `control` leaves the recovery out. It takes 3.5 minutes.
"""

import random
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, product, released, require, wait_for


@check
def main():
    control = "control" in sys.argv
    c = Fleet(1, settings={"range.max_size": "1MiB"}, relays=True, binary=released("0.3.0"))
    three = lambda: wait_for(
        "three replicas", lambda: [node["replicas"] for node in c.healthy()["nodes"]] == [2, 2, 2], 60
    )
    if not control:
        c.add(2, 3), three(), time.sleep(3)
        c.reboot(2, 3), time.sleep(4)
        require(c.recover(1), "recover refused")
        for n in (2, 3):
            wait_for(f"forget n{n}", lambda: c.tool("node", "forget", f"n{n}")[0] == 0, 30)
        c.erase(2, 3), time.sleep(5)
    c.stop(1), c.copy(c.folder(1), c.dir / "image"), c.start(1)
    c.add(2, 3), three()
    c.binary = product()
    for n in (1, 2, 3):
        c.stop(n), c.start(n), c.healthy()
    print(c.tool("finish-upgrade"))
    values = c.fill(f"real/{n:02}" for n in range(100))
    c.verify()
    c.reboot(1), c.erase(1), (c.dir / "image").rename(c.folder(1))
    c.cut([1], [2, 3])
    c.start(1)
    time.sleep(4)
    for n in range(200, 0, -1):
        if c.call("PUT", kv(f"other/{n:03}"), random.randbytes(100_000), node=1).status != 200:
            break
        time.sleep(0.1)
    require(not c.wrong(values, node=2), "the majority lost keys during the cut")
    c.mend()
    time.sleep(5)
    time.sleep(15)
    for n in c.nodes:
        print(f"n{n}:", *[line[:330] for line in (c.dir / f"n{n}.log").read_text().splitlines()[-3:]], sep="\n  ")
    verdict = c.tool("status", node=2)[1]
    print(verdict)
    out = [n for n in c.nodes if (c.folder(n) / "written-off").exists()]
    lost = {n: len(c.wrong(values, node=n)) for n in (2, 3)}
    served = sum(c.call("GET", kv(key), node=2, timeout=3).body == values[key] for key in list(values)[:3])
    figure = f"of 100 acknowledged keys, gone by node: {lost}; n2 serves {served} of 3; written off: {out}; status: {verdict.splitlines()[0]!r}"
    require(not any(lost.values()) and served == 3 and not {2, 3} & set(out), figure)
    return figure
