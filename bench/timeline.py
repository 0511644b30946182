#!/usr/bin/env python3
"""Joins what many machines recorded of one run, and prints it by the second. A put counts where it was due.

It reads each `*.counters` below a folder, from `machine.py`, and each `*.csv`, from `oncekv bench --trace`. It replaces a
trace with a small `*.puts`, so run it with --condense on each client's machine before you gather the files.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

BUCKET_RATIO = 1.03
Histogram = Counter[int]
# By the second, and then by the name.
Counters = dict[int, dict[str, float]]


def condense(trace: Path) -> None:
    seconds: dict[int, Histogram] = defaultdict(Counter)
    with trace.open() as lines:
        for _, began, took, _ in (line.split(",") for line in lines if line.startswith("put,")):
            seconds[int(float(began))][math.ceil(math.log(max(float(took) * 1e3, 0.01), BUCKET_RATIO))] += 1
    trace.with_suffix(".puts").write_text(json.dumps(seconds))
    trace.unlink()


def percentile_ms(puts: Histogram, share: float) -> float:
    left = share * puts.total()
    for bucket in sorted(puts):
        left -= puts[bucket]
        if left <= 0:
            return BUCKET_RATIO**bucket
    return math.nan


class Run:
    def __init__(self, folder: Path) -> None:
        self.puts: dict[int, Histogram] = defaultdict(Counter)
        for path in folder.rglob("*.puts"):
            for second, counts in json.loads(path.read_text()).items():
                self.puts[int(second)].update({int(bucket): count for bucket, count in counts.items()})
        self.machines: list[Counters] = [
            {line["second"]: line for line in map(json.loads, path.read_text().splitlines())}
            for path in sorted(folder.rglob("*.counters"), key=lambda path: (len(path.name), path.name))
        ]

    def rates(self, prefix: str, seconds: range) -> list[float]:
        """For each machine, how much the counters that begin so have risen in a second."""

        def rise(before: dict[str, float], after: dict[str, float]) -> float:
            return sum(after[name] - before[name] for name in after.keys() & before if name.startswith(prefix))

        return [rise(it.get(seconds.start, {}), it.get(seconds.stop, {})) / len(seconds) for it in self.machines]

    def gauges(self, name: str, second: int) -> list[int]:
        return [int(machine[second][name]) for machine in self.machines if name in machine.get(second, {})]

    def row(self, seconds: range) -> dict[str, str]:
        puts = sum((self.puts[second] for second in seconds), Histogram())
        shares = {"p50 ms": 0.5, "p99 ms": 0.99, "p99.9 ms": 0.999, "max ms": 1.0}
        return {
            "puts/s": f"{puts.total() / len(seconds):.0f}",
            **{name: f"{percentile_ms(puts, share):.1f}" for name, share in shares.items()},
            "saved MB/s": f"{sum(self.rates('oncekv_saved_bytes_total', seconds)) / 1e6:.1f}",
            "copied": f"{sum(self.rates('oncekv_catch_up_bytes_total', seconds)) / 1e6:.1f}",
            "refused/s": f"{sum(self.rates('oncekv_overload_refusals_total', seconds)):.0f}",
            "failovers": f"{sum(self.rates('oncekv_failovers_total', seconds)) * len(seconds):.0f}",
            "recovering": f"{sum(self.gauges('oncekv_replicas_recovering', seconds.stop))}",
            "max steal": f"{max(self.rates('cpu_steal_s', seconds)):.2f}",
            "resent/s": f"{sum(self.rates('tcp_RetransSegs', seconds)):.0f}",
            "leaders": " ".join(map(str, self.gauges("oncekv_leaders", seconds.stop))),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--condense", action="store_true", help="print nothing")
    parser.add_argument("--zero", type=int, help="the Unix time that rows count from, such as a fault's")
    parser.add_argument("--bounds", type=int, nargs="+", help="the seconds at which rows begin and end")
    options = parser.parse_args()
    for trace in options.folder.rglob("*.csv"):
        condense(trace)
    if options.condense:
        return
    run = Run(options.folder)
    zero = options.zero or min(run.puts)
    bounds = options.bounds or range((min(run.puts) - zero) // 5 * 5, max(run.puts) - zero, 5)
    rows = [
        {"seconds": f"{start}..{end}"} | run.row(range(zero + start, zero + end)) for start, end in pairwise(bounds)
    ]
    for cells in (list(rows[0]), *(list(row.values()) for row in rows)):
        print(*(f"{cell:>10}" for cell in cells))


if __name__ == "__main__":
    main()
