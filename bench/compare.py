#!/usr/bin/env python3
"""Times builds in turn, each on three nodes with their folders in memory.

A case is one of those of counts.py. `put@18000` runs at that rate, and `put+tls` with TLS and a revocable access key.
A line has thousands a second, the µs of all nodes and of their loops, the p99 in ms, the largest node's MiB,
the bytes that a node writes for each put, and those between the nodes for each. Last come the client's µs, and the bytes
that it sends for each put, if it says. It needs `ss`.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from counts import CASES, add_options, cluster, drive, operations_of, threads
from rig import cpu_seconds

PEER_PORT_OFFSET = 2000


def bytes_between_nodes(port: int) -> int:
    ports = [f"sport = :{port + PEER_PORT_OFFSET + node}" for node in range(3)]
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", " or ".join(ports)], text=True)
    return sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", sockets)))


def measure(options: argparse.Namespace, case: str, folder: Path) -> str:
    def mark(client: int, is_end: bool) -> None:
        client_s.append(cpu_seconds(client))
        moved.append(bytes_between_nodes(options.port))
        for pid in pids:
            for thread, cost in threads(pid).items():
                cpu_us[thread] += cost["cpu_us"] if is_end else -cost["cpu_us"]

    cpu_us, moved, client_s = Counter[str](), list[int](), list[float]()
    name, _, rate = case.removesuffix("+tls").partition("@")
    load = CASES[name].format(sessions=options.sessions, text=options.text) + f" --rate={rate}" * bool(rate)
    load += f" --load=200MB --workers={64 if name == 'megabyte' else 512} --duration={options.seconds}s"
    secrets = folder / "secrets" if case.endswith("+tls") else None
    with cluster(options, folder, [], secrets) as pids:
        figures = drive(options, load + "".join(f" --pid={pid}" for pid in pids), mark, secrets)
    count, p99_ms = operations_of(figures), max(kind["p99_ms"] for kind in figures["latency"].values())
    speed = f"{count / figures['seconds'] / 1000:.2f} {cpu_us.total() / count:.0f} {cpu_us['node'] / count:.0f}"
    moved_bytes = (moved[1] - moved[0]) / (figures["puts_per_s"] * figures["seconds"] or count)
    written = f"{figures['written_bytes_per_put'] or 0} {moved_bytes:.0f}"
    client = f"{(client_s[1] - client_s[0]) * 1e6 / count:.0f} {figures.get('sent_bytes_per_put') or 0}"
    return f"{speed} {p99_ms:.0f} {figures['peak_memory_bytes'] >> 20} {written} {client}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--build", action="append", required=True, type=Path, help="give it for each program")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--sessions", type=int, default=2000, help="open drafts")
    add_options(parser)
    options = parser.parse_args()
    for case in options.cases * options.rounds:
        for binary in options.build:
            options.binary = binary
            with tempfile.TemporaryDirectory(prefix="oncekv-", dir="/dev/shm") as folder:
                print(case, binary.name, measure(options, case, Path(folder)), flush=True)


if __name__ == "__main__":
    main()
