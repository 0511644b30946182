#!/usr/bin/env python3
"""Prints a line of JSON each second, with this machine's counters and its node's metrics. `timeline.py` reads those."""

import argparse
import json
import time
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = 100


def machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu_{name}_s": int(count) / TICKS_PER_S for name, count in zip(CPU_FIELDS, ticks, strict=False)}
    rows = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return counters | {f"tcp_{name}": float(count) for name, count in zip(*rows, strict=True)}


def node_metrics(endpoint: str) -> dict[str, float]:
    with suppress(OSError), urlopen(f"{endpoint}/metrics", timeout=0.8) as answer:
        rows = (line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if not line.startswith("#"))
        return {name: float(number) for name, number in rows if "_bucket{" not in name}
    return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoint", nargs="?", help="the node's URL, if the machine has one")
    endpoint = parser.parse_args().endpoint
    while True:
        time.sleep(1 - time.time() % 1)
        line = {"second": int(time.time())} | machine_counters() | (node_metrics(endpoint) if endpoint else {})
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
