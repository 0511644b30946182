#!/usr/bin/env python3
"""Compares the CPU that builds spend on an operation, on a machine whose speed keeps changing.

Each build has three nodes, with their folders in memory, and an `oncekv bench`. All stay up, but only one client runs at a time.
A round gives each a short slice, in random order, so that all meet much the same machine.

A line has the operations a second, the µs of the three nodes and of the client for each, and the nodes' CPU as a share of the
first build's. That is the median of the rounds' ratios, with its 90% interval. The interval leaves out what differs by chance
between two clusters, such as who leads what: give one build twice to see that. Work that a node does between slices isn't counted.

tmpfs copies each write on the node's own thread, and pins no pages. With --stand-ins a node pays what it would for a drive.

A put or a get is of 8 KiB, a draft 40 KB and a document 150 KB. `put+tls` runs with TLS and a revocable access key.
"""

import argparse
import csv
import ctypes
import json
import random
import signal
import time
from bisect import bisect
from contextlib import ExitStack
from pathlib import Path
from statistics import median, quantiles
from threading import Thread
from typing import NamedTuple

from cluster import Cluster, Figures
from counts import CASES, add_options, bench_words, create_key

LOADS = CASES | {
    "draft": "--size=40KB --mix=put=100 --zipf=0",
    "get-document": "--size=150KB --mix=get=100",
    "s3-document": f"{CASES['document']} --s3",
}
WARM_UP_S = 3
# For the client to get up to speed, and then for the nodes to finish what it has sent.
SETTLE_S, DRAIN_S = 0.07, 0.03
PORTS_APART = 10
RESAMPLES = 1000


class Reading(NamedTuple):
    unix_s: float
    nodes_cpu_s: float
    client_cpu_s: float


class Cost(NamedTuple):
    per_second: float
    nodes_us: float
    client_us: float


def cpu_seconds(pid: int) -> float:
    """/proc counts a process only in steps of 10 ms."""
    clock = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise ProcessLookupError(f"process {pid} has ended")
    return time.clock_gettime(clock.value)


class Build(Cluster):
    """One program's nodes, and their client."""

    def __init__(self, options: argparse.Namespace, binary: Path, port: int, is_secure: bool) -> None:
        own = {"node_binary": binary, "binary": options.client or binary, "port": port, "memory_gib": 0}
        super().__init__(argparse.Namespace(**vars(options) | own), is_secure)
        self.seconds: list[Figures] = []
        self.slices: list[tuple[Reading, Reading]] = []

    def start_load(self, arguments: str) -> None:
        if self.options.stand_ins:
            self.start_on_stand_ins()
        else:
            self.start_in_memory()
        secrets = self.dir / "secrets" if self.is_secure else None
        if secrets:
            create_key(self.options, secrets)
        self.trace = self.dir / "trace.csv"
        self.client = self.spawn(*bench_words(self.options, arguments, secrets), f"--trace={self.trace}", client=True)
        # While it is stopped, it hears no gentler signal.
        self.callback(self.client.kill)
        Thread(target=self.read_seconds, daemon=True).start()

    def read_seconds(self) -> None:
        for figures in map(json.loads, self.client.stdout or []):
            if figures["phase"] == "steady":
                self.seconds.append(figures)

    def run_for(self, seconds: int) -> None:
        """Until the client has reported that many more. It writes out its trace with each."""
        enough = len(self.seconds) + seconds
        self.client.send_signal(signal.SIGCONT)
        while len(self.seconds) < enough:
            self.check_client()
            time.sleep(0.05)
        self.client.send_signal(signal.SIGSTOP)

    def check_client(self) -> None:
        if (status := self.client.poll()) is not None:
            raise RuntimeError(f"the client of {self.options.node_binary} has ended, with status {status}")

    def read(self) -> Reading:
        self.check_client()
        return Reading(time.time(), sum(map(cpu_seconds, self.pids)), cpu_seconds(self.client.pid))

    def run_slice(self) -> None:
        self.client.send_signal(signal.SIGCONT)
        time.sleep(SETTLE_S)
        before = self.read()
        time.sleep(self.options.slice_ms / 1000)
        self.slices.append((before, self.read()))
        self.client.send_signal(signal.SIGSTOP)
        time.sleep(DRAIN_S)

    def costs(self) -> list[Cost | None]:
        """For each slice, unless no operation ended in it."""
        self.run_for(2)
        if any(figures["errors"] or figures["wrong"] for figures in self.seconds):
            raise RuntimeError(f"{self.options.node_binary} gave errors or wrong answers")
        # The last line may be half written.
        rows = csv.DictReader(self.trace.read_text().splitlines()[:-1])
        ends = sorted(float(row["began_unix_s"]) + float(row["seconds"]) for row in rows)

        def cost(before: Reading, after: Reading) -> Cost | None:
            count = bisect(ends, after.unix_s) - bisect(ends, before.unix_s)
            seconds, nodes_s, client_s = (last - first for first, last in zip(before, after, strict=True))
            return Cost(count / seconds, nodes_s * 1e6 / count, client_s * 1e6 / count) if count else None

        return [cost(*readings) for readings in self.slices]


def measure(options: argparse.Namespace, case: str) -> list[list[Cost]]:
    """Each build's costs, in the rounds in which all finished something."""
    name = case.removesuffix("+tls")
    load = LOADS[name].format(sessions=options.sessions, text=options.text)
    load += f" --load={options.load} --workers={options.workers} --timeout=60s --duration=86400s"
    with ExitStack() as stack:
        builds = [
            stack.enter_context(Build(options, binary, options.port + PORTS_APART * n, name != case))
            for n, binary in enumerate(options.build)
        ]
        for build in builds:
            build.start_load(load)
            build.run_for(WARM_UP_S)
        for _ in range(options.rounds):
            for build in random.sample(builds, len(builds)):
                build.run_slice()
        costs = [build.costs() for build in builds]
    is_whole = [all(of_round) for of_round in zip(*costs, strict=True)]
    if sum(is_whole) < 0.8 * options.rounds:
        raise RuntimeError("in many slices no operation ended; raise --slice-ms")
    return [[cost for cost, counts in zip(own, is_whole, strict=True) if cost and counts] for own in costs]


def describe(costs: list[Cost], base: list[Cost]) -> str:
    per_second, nodes_us, client_us = map(median, zip(*costs, strict=True))
    ratios = [own.nodes_us / other.nodes_us for own, other in zip(costs, base, strict=True)]
    low, *_, high = quantiles((median(random.choices(ratios, k=len(ratios))) for _ in range(RESAMPLES)), n=20)
    share = "" if costs is base else f"{median(ratios):.2f} ({low:.2f} to {high:.2f})"
    return f"{per_second:9,.0f}{nodes_us:10,.0f}{client_us:10,.0f}  {share:21}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    cases = [name + tls for name in LOADS for tls in ("", "+tls")]
    parser.add_argument("cases", nargs="+", choices=cases, metavar="CASE", help=", ".join(LOADS))
    parser.add_argument("--build", action="append", required=True, type=Path, help="give it for each program")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--slice-ms", type=int, default=140)
    parser.add_argument("--workers", type=int, default=64, help="operations at a time")
    parser.add_argument("--sessions", type=int, default=2000, help="open drafts")
    parser.add_argument("--load", default="200MB", help="what each cluster holds")
    parser.add_argument("--disk-gib", type=float, default=2, help="each node's capacity, which is taken from memory")
    parser.add_argument("--stand-ins", action="store_true", help="stand-ins for fast drives, not tmpfs; needs root")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every node")
    add_options(parser)
    options = parser.parse_args()
    print(f"{'':17}{'a second':>9}{'nodes, µs':>10}{'client':>10}  share of the first")
    for case in options.cases:
        costs = measure(options, case)
        for binary, own in zip(options.build, costs, strict=True):
            print(f"{case:17}{describe(own, costs[0])}{binary}", flush=True)


if __name__ == "__main__":
    main()
