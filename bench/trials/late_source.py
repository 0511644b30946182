"""Three nodes join three busy ones that answer late, and must have fetched as much as one of those holds within 30 s.

A delay line between the zones stands for full loops. The control leaves it out.
"""

import time

from disk import run

from .site import CLIENTS, Site
from .tools import require, say, wait_for

GOAL_S = 30


def main(control: bool = False, late_ms: int = 150, mb: int = 400, rate: int = 300) -> None:
    with Site(3, disk_mib=4000, round_trip_ms=0) as site:
        report = site.dir / "saves.jsonl"
        words = (
            f"bench --keep --json --endpoint={site.url(1)} --workload=documents --mean=15KB --max=100KB "
            f"--load={mb}MB --steady=10TB --rate={rate} --duration=10m"
        )
        with report.open("w") as out:
            site.spawn(*site.on(CLIENTS), site.binary, *words.split(), stdout=out)
        wait_for("the first load", lambda: "steady" in report.read_text(), 120)
        if not control:
            site.spread(late_ms)
        site.settle(15)
        site.add(4, 5, 6)
        # Unlike a late loop, a long line fills TCP's own window.
        for node in site.nodes:
            run(*site.on(node), "sh", "-c", "echo 4096 16384 33554432 > /proc/sys/net/ipv4/tcp_wmem")

        def fetched_mb() -> float:
            return sum(site.metric(node, "catch_up_bytes_total") for node in (4, 5, 6)) / 1e6

        wait_for("a copy", fetched_mb, 60)
        began = time.time()
        while fetched_mb() < mb and time.time() - began < 60:
            time.sleep(0.5)
        took_s = time.time() - began
        most_mib = max(map(site.memory_mib, site.nodes))
        say(f"they fetched {fetched_mb():.0f} MB in {took_s:.1f} s, and no node has over {most_mib} MiB")
    require(took_s <= GOAL_S, f"the goal is {GOAL_S} s")
