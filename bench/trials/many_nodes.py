"""What an idle node costs, which must not grow with the cluster. Compare `nodes=30` with `nodes=60`.

The nodes are empty at first. They then get `ranges_each` ranges of 1 MiB for each node, and last some plain gets.
"""

import os
import random
import re
import statistics
import time
from pathlib import Path

from .load import Load
from .site import Site, kv
from .tools import parallel, say

WATCH_S = 8


def packets_sent() -> int:
    """By all machines."""
    lines = Path("/proc/self/net/dev").read_text().splitlines()
    return sum(int(line.split()[2]) for line in lines if re.match(r"\s*v\d", line))


def median_and_most(values: list[float]) -> str:
    return f"{statistics.median(values):.3g}/{max(values):.3g}"


def show_costs(site: Site, name: str) -> None:
    nodes = site.up()
    cpu_s, packets = [site.cpu_s(node) for node in nodes], packets_sent()
    time.sleep(WATCH_S)
    packets, routes = packets_sent() - packets, site.routes()
    costs: dict[str, list[float]] = {
        "cores": [(site.cpu_s(node) - before) / WATCH_S for node, before in zip(nodes, cpu_s, strict=True)],
        "connections": [sum(it.split()[3] == "01" for it in site.proc(node, "net/tcp").splitlines()) for node in nodes],
        "partners": [
            len({it for route in routes if node in route.nodes for it in route.nodes} - {node}) for node in nodes
        ],
        "MiB": [site.memory_mib(node) for node in nodes],
    }
    each = ", ".join(f"{what} {median_and_most(values)}" for what, values in costs.items())
    say(f"{name}: {len(routes)} ranges; {packets / WATCH_S / len(nodes):.0f} packets a second; median/most {each}")


def main(nodes: int = 60, ranges_each: int = 10, gets: int = 2000, rest: int = 20) -> None:
    os.environ["DRIVE_NO_AIO"] = "1"
    with Site(3, disk_mib=128, round_trip_ms=0, sync_ms=0.5, settings={"range.max_size": "1MiB"}) as site:
        site.add(*range(4, nodes + 1))
        site.healthy(180)
        time.sleep(rest)
        show_costs(site, "empty")
        if ranges_each:
            load = Load(site, 16 * ranges_each * nodes, sigma=0, zipf=0, workers=8)
            site.settle(60)
            time.sleep(rest)
            show_costs(site, "idle")
            parallel(lambda op: site.call("GET", kv(op.key)), random.choices(load.ops(), k=gets), 2)
            show_costs(site, "just after plain gets at any node")
            time.sleep(rest)
            show_costs(site, "idle again")
            load.end()
