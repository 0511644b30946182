"""A machine is lost for good under autosaves. Its ranges must have three voters within 90 s, at a put p99 under 100 ms.

Four nodes. The other one in its zone gets all the stand-ins, and has a single core. Set `rate` so that this is nearly
full before. `text` is as for `oncekv bench`. The control loses nothing.
"""

import os
import time

from disk import run

from .load import Figures, Op
from .site import CLIENTS, ROOT, Site
from .tools import require, say, wait_for

GOAL_MS, GOAL_S = 100, 90
WARM_S, STEP_S = 15, 5
# From the loss, when stand-ins are due.
SUSPENDED_S = 50


def main(control: bool = False, rate: int = 4000, text: str = str(ROOT / "docs")) -> None:
    with Site(4, disk_mib=4000, round_trip_ms=0) as site:
        trace, report = site.dir / "autosaves.csv", site.dir / "autosaves.jsonl"
        words = (
            f"bench --keep --json --endpoint={site.url(1)} --client-zone=z1 --workload=autosave --text={text} "
            f"--mean=12KB --max=200KB --load=800MB --sessions=8000 --steady=10TB --rate={rate} "
            f"--duration={WARM_S + GOAL_S}s"
        )
        with report.open("w") as out:
            bench = site.spawn(*site.on(CLIENTS), site.binary, *words.split(), f"--trace={trace}", stdout=out)
        wait_for("the first load", lambda: "steady" in report.read_text(), 120)
        first, *others = map(str, os.sched_getaffinity(0))
        for process in (bench, *site.processes.values()):
            run("taskset", "-apc", first if process is site.processes[1] else ",".join(others), process.pid)
        time.sleep(WARM_S)
        began, whole_after_s = time.time(), None
        if not control:
            site.silence(4)
        while bench.poll() is None:
            if whole_after_s is None and all(len(set(it.nodes) - site.down) >= 3 for it in site.routes()):
                whole_after_s = round(time.time() - began)
            time.sleep(1)
        rows = (line.split(",") for line in trace.read_text().splitlines() if line.startswith("put,"))
        puts = [Op(kind, float(due) - began, float(wait), "ok", "") for kind, due, wait, _ in rows]

    def between(start_s: int, end_s: int) -> Figures:
        return Figures([put for put in puts if start_s <= put.due < end_s])

    arrival = between(SUSPENDED_S - 1, SUSPENDED_S + 19)
    say(f"before: {between(-10, 0)}\ntwo voters: {between(2, SUSPENDED_S - 1)}\narrival: {arrival}")
    say(f"p99 of each {STEP_S} s:", *(f"{between(at, at + STEP_S).p99:.0f}" for at in range(0, GOAL_S, STEP_S)))
    say(f"three voters after {whole_after_s} s")
    require(bench.returncode == 0, "a save failed, or an answer was wrong")
    require(whole_after_s is not None and arrival.p99 <= GOAL_MS, f"the goals are {GOAL_S} s and {GOAL_MS} ms")
