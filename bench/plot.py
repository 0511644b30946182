#!/usr/bin/env python3
"""Draws throughput, bytes written and p99 over time, from files that `run.py --save` made. Needs matplotlib."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import pyplot

from disk import REFERENCE_MIB_PER_S

REPLICAS = 3
WINDOW_S = 5


def windows(values: list[float]) -> list[float]:
    """The sum over the last few seconds, since a node writes a little before or after its client hears."""
    return [sum(values[max(0, end - WINDOW_S) : end]) for end in range(1, len(values) + 1)]


def draw(axes: Any, path: Path) -> None:
    results = json.loads(path.read_text())
    load, steady = results["load"]["series"], results["steady"]["series"]
    series = load + steady
    seconds = range(1, len(series) + 1)
    acked = windows([it["acked_bytes"] * REPLICAS for it in series])
    written = windows([it["written_bytes"] for it in series])
    (line,) = axes[0].plot(seconds, [it["acked_bytes"] / 1e6 for it in series], label=path.stem)
    axes[1].plot(seconds, [disk / max(clients, 1) for disk, clients in zip(written, acked, strict=True)])
    axes[2].plot(seconds, [it["latency"].get("put", {}).get("p99_ms") for it in series])
    for axis in axes:
        axis.axvline(len(load), color=line.get_color(), linestyle=":", linewidth=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--output", type=Path, default="performance.png")
    options = parser.parse_args()
    figure, axes = pyplot.subplots(3, sharex=True, figsize=(9, 7), layout="constrained")
    for path in options.results:
        draw(axes, path)
    axes[0].axhline(
        REFERENCE_MIB_PER_S * 2**20 / 1e6, color="grey", linestyle="--", linewidth=1, label="the disk's cap"
    )
    axes[0].legend(loc="lower right")
    labels = ["MB/s acknowledged", f"Bytes written a byte\n(over {WINDOW_S} s)", "Put p99 of each second, ms"]
    for axis, label in zip(axes, labels, strict=True):
        axis.set_ylabel(label)
        axis.set_ylim(bottom=0)
        axis.grid(alpha=0.3)
    axes[2].set_xlabel("Seconds. At the dotted line the load ends, and overwrites begin")
    figure.savefig(options.output, dpi=100)


if __name__ == "__main__":
    main()
