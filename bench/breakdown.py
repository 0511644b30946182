#!/usr/bin/env python3
"""Shows where the time went in a run of `fleet.py`: when the clients ended each phase, what the machines did in a
stretch of it, and which were slowest."""

import argparse
import json
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from timeline import Histogram, percentile_ms

Figures = dict[str, float]
REQUESTS = 'oncekv_http_request_seconds_{}{{operation="{}"}}'
# Lesser figures are left out.
LEAST = 0.005
SLOWEST = 6
LATE_MS = 1000
EACH = ("puts", "put p50, ms", "put p99, ms", "slowest put, ms", "mean put, ms", "cores stolen", "packets resent")


def lines_of(path: Path) -> list[dict[str, float]]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def print_spread(name: str, figures: Iterable[float]) -> None:
    ranked = sorted(it for it in figures if not math.isnan(it))
    if ranked and ranked[-1] >= LEAST:
        cells = (ranked[math.ceil(share * len(ranked)) - 1] for share in (0.5, 0.9, 1))
        print(f"{name:<60}", *(f"{cell:>10.2f}" for cell in cells), f"{sum(ranked) / len(ranked):>10.2f}")


def last_late(run: list[dict[str, Any]]) -> float:
    """When a client last loaded, or had a second with slow puts or none. Its very last second is only a part of one."""
    seconds = [line for line in run if "second" in line][:-1]
    slow = [line for line in seconds if line["latency"].get("put", {}).get("p99_ms", math.inf) > LATE_MS]
    return max(float(line["at"]) for line in (run[0], *slow, *(line for line in run if line.get("phase") == "load")))


def print_phases(logs: list[Path]) -> None:
    runs = [lines_of(log) for log in logs]
    began = min(run[0]["at"] for run in runs)
    print(f"The clients began at {began:.0f}")
    totals = [line for run in runs for line in run if "phase" in line and "second" not in line]
    for phase in dict.fromkeys(line["phase"] for line in totals):
        ends = [line for line in totals if line["phase"] == phase]
        print_spread(f"Seconds until the end of {phase}", (line["at"] - began for line in ends))
        counts = (f"{sum(it[name] for it in ends)} {name}" for name in ("errors", "wrong", "repeated"))
        print(f"  {len(ends)} clients:", *counts)
    print_spread("Seconds until a client was no longer late", (last_late(run) - began for run in runs))


def machine_figures(path: Path, seconds: range) -> Figures:
    lines = [line for line in lines_of(path) if seconds.start <= line["second"] <= seconds.stop]
    # A node that is busy may miss a look at its metrics.
    lines = [line for line in lines if "oncekv_ready" in line] or lines
    first, last = lines[0], lines[-1]
    rates = {name: (last[name] - first.get(name, 0)) / (last["second"] - first["second"]) for name in last}

    def total(*prefixes: str) -> float:
        return sum(rate for name, rate in rates.items() if name.startswith(prefixes))

    idle, steal, ours = total("cpu_idle", "cpu_iowait"), total("cpu_steal"), total("ran_s:")
    figures = {
        "cores idle": idle,
        "cores stolen": steal,
        "cores, oncekv": ours,
        "cores, all else": total("cpu_") - idle - steal - ours,
        "threads waiting for a core": total("waited_for_core_s:"),
        "connections accepted": total("tcp_PassiveOpens"),
        "packets sent": total("tcp_OutSegs"),
        "packets resent": total("tcp_RetransSegs"),
        "MB between zones": total("distant_bytes") / 1e6,
    }
    kinds = ("ran_s:", "waited_for_core_s:", "disk_busy_s:", "oncekv_waited_", "oncekv_overload_")
    figures |= {name: rate for name, rate in rates.items() if name.startswith(kinds)}
    if puts := total(REQUESTS.format("count", "put"), REQUESTS.format("count", "patch")):
        figures |= {
            "puts": puts,
            "mean put, ms": 1e3 * total(REQUESTS.format("sum", "put"), REQUESTS.format("sum", "patch")) / puts,
            "mean get, ms": 1e3 * total(REQUESTS.format("sum", "get")) / (total(REQUESTS.format("count", "get")) or 1),
            "log's batches": rates["oncekv_log_batches_total"],
            "mean batch, ms": sum(line["oncekv_sync_microseconds"] for line in lines) / len(lines) / 1e3,
            "saved, MB": rates["oncekv_saved_bytes_total"] / 1e6,
            "copied, MB": rates["oncekv_catch_up_bytes_total"] / 1e6,
            "written, MB": rates["oncekv_written_bytes_total"] / 1e6,
            "ranges led": last["oncekv_leaders"],
            "memory, MiB": last["process_resident_memory_bytes"] / 2**20,
        }
    return figures


def puts_of(path: Path, seconds: range) -> Histogram:
    puts: Histogram = Counter()
    for second, counts in json.loads(path.read_text()).items():
        if int(second) in seconds:
            puts.update({int(bucket): count for bucket, count in counts.items()})
    return puts


def put_figures(puts: Histogram, seconds: range) -> Figures:
    shares = {"put p50, ms": 0.5, "put p99, ms": 0.99, "slowest put, ms": 1}
    return {"puts": puts.total() / len(seconds)} | {name: percentile_ms(puts, it) for name, it in shares.items()}


def print_machines(title: str, machines: dict[str, Figures], slowness: str, causes: tuple[str, ...]) -> None:
    print(f"\n{title + ', for each second':<60}", *(f"{it:>10}" for it in ("median", "90%", "most", "mean")))
    for name in dict.fromkeys(name for figures in machines.values() for name in figures):
        print_spread(name, (figures.get(name, 0) for figures in machines.values()))
    for machine in sorted(machines, key=lambda it: -machines[it].get(slowness, 0))[:SLOWEST]:
        print(f"{machine:>6}:", "; ".join(f"{it} {machines[machine].get(it, 0):.2f}" for it in (slowness, *causes)))


def table_of(machines: dict[str, Figures]) -> str:
    rows = (
        [machine, *(f"{machines[machine][it]:.2f}" if it in machines[machine] else "" for it in EACH)]
        for machine in sorted(machines, key=lambda it: (it[0], int(it[1:])))
    )
    return "".join("\t".join(row) + "\n" for row in (["machine", *EACH], *rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="with every machine's results below it")
    parser.add_argument("run", help="the name that the clients gave it")
    parser.add_argument("--stretch", type=int, nargs=2, metavar="UNIX_TIME", help="without it, only the phases")
    parser.add_argument("--each", type=Path, metavar="FILE", help="gets a line for each machine, with tabs")
    options = parser.parse_args()
    logs = sorted(options.folder.rglob(f"{options.run}/c*.jsonl"))
    print_phases(logs)
    if not options.stretch:
        return
    seconds = range(*options.stretch)
    puts = {log: puts_of(log.with_suffix(".puts"), seconds) for log in logs}
    together = put_figures(sum(puts.values(), Histogram()), seconds)
    print("All clients:", "; ".join(f"{name} {figure:.1f}" for name, figure in together.items()))
    clients = {
        log.stem: put_figures(puts[log], seconds) | machine_figures(log.with_suffix(".counters"), seconds)
        for log in logs
    }
    nodes = {path.stem: machine_figures(path, seconds) for path in options.folder.rglob("n*.counters")}
    crossed = sum(it["MB between zones"] for it in (clients | nodes).values())
    print(f"Between zones, with the gets and scans: {crossed * 1e6 / together['puts']:.0f} bytes for each put")
    if options.each:
        options.each.write_text(table_of(clients | nodes))
    causes = ("puts", "cores stolen", "cores idle", "cores, oncekv", "packets resent")
    print_machines("Clients", clients, "put p99, ms", causes)
    print_machines("Nodes", nodes, "mean put, ms", (*causes, "ran_s:node", "mean batch, ms"))


if __name__ == "__main__":
    main()
