"""The experiments behind docs/internals/scale.md: throughput as nodes are added, and the loss of a node under load."""

import csv
import json
import os
import random
import re
import signal
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise
from urllib.request import Request, urlopen

from cluster import Cluster, Figures, Results

# Live values, as a part of what the disks hold.
FULL = 0.6
WORKERS_PER_NODE = 8
# Left out of every figure once the last client has loaded, so that placement has met the uneven traffic.
SETTLE_S = 40
# Measured before a node is lost, and then afterwards.
MEASURE_S = 60
# How much later than another one client may finish loading.
SKEW_S = 170
REPAIR_AFTER_S = 10
# A full-size node has 15 TB and takes 400 MB/s, and its zone has 39 others.
FULL_SIZE_HOURS_AT_CLIENTS_PACE = 15e12 / (39 * 400e6) / 3600


class Run(threading.Thread):
    """One client's part. Its thread takes the cluster's status over and over, once every client has loaded."""

    def __init__(self, nodes: int, cluster: Cluster, zones: int = 0) -> None:
        super().__init__(daemon=True)
        cluster.start(nodes, setting=(f"repair.after={REPAIR_AFTER_S}s",), zones=zones)
        self.nodes, self.cluster, self.ended = nodes, cluster, threading.Event()
        self.seen: list[tuple[float, Figures]] = []
        self.loaded_at = self.settled_at = 0.0

    def ask(self, path: str, method: str = "GET") -> str:
        request = Request(f"{self.cluster.endpoint.split(',')[0]}/v1/{path}", method=method)
        with urlopen(request, b"" if method == "PUT" else None, timeout=15) as answer:
            return str(answer.read().decode())

    def run(self) -> None:
        # Clients find each other's times in the store.
        self.ask(f"kv/loaded/{self.loaded_at}", "PUT")
        while len(times := re.findall(r"loaded/([0-9.]+)", self.ask("scan?prefix=loaded/"))) < self.clients:
            time.sleep(1)
        self.settled_at = max(map(float, times)) + SETTLE_S
        while not self.ended.wait(1):
            with suppress(OSError):
                status = json.loads(self.ask("status"))
                down = {node["http_url"] for node in status["nodes"] if not node["up"]}
                if down:
                    voters = [set(route["replicas"]) for route in json.loads(self.ask("routes"))["routes"]]
                    left = sum(node["replicas"] for node in status["nodes"] if not node["up"])
                    status["ranges_short"] = max(left, sum(len(urls - down) < 3 for urls in voters))
                    status["most_peers"] = most_peers([urls - down for urls in voters])
                    hot = json.loads(self.ask("routes?prefix=hot/"))["routes"]
                    status["hot_nodes"] = len({url for route in hot for url in route["replicas"]} - down)
                if status["complete"]:
                    self.seen.append((time.time(), status))

    @property
    def clients(self) -> int:
        return int(self.cluster.options.clients)

    def bench(self, seconds: int, more: str = "", each_second: Callable[[], None] = lambda: None) -> Results:
        """Drafts with Zipf keys. With a site for every three nodes, the hottest key takes an eighth of a disk."""

        def on_second(figures: Figures) -> None:
            if (figures["phase"], figures["second"]) == ("steady", 1):
                self.loaded_at = time.time() - 1
                self.start()
            each_second()

        nodes = self.nodes // self.clients
        load_bytes = int(FULL * self.cluster.options.disk_gib * 2**30 * nodes / 3)
        size = f"--load={load_bytes} --sites={nodes // 3} --workers={WORKERS_PER_NODE * nodes}"
        duration_s = SETTLE_S + seconds + (SKEW_S if self.clients > 1 else 1)
        shape = f"--workload=drafts --max=400KB --seed={random.getrandbits(32)}"
        results = self.cluster.bench(f"{shape} {size} --duration={duration_s}s {more}", on_second)
        self.ended.set()
        if "steady" in results and self.settled_at + seconds > self.loaded_at + duration_s:
            raise RuntimeError("another client took too long to load")
        return results


def most_peers(ranges: list[set[str]]) -> int:
    """The most other nodes that one shares a range with."""
    return max(len(set().union(*(it for it in ranges if node in it))) - 1 for node in set().union(*ranges))


def scale(nodes: int, cluster: Cluster) -> Results:
    """Of several clients' figures, take the mean."""
    run = Run(nodes, cluster)
    results = run.bench(MEASURE_S)
    if "steady" not in results:
        return results
    settled = results["steady"]["series"][round(run.settled_at - run.loaded_at) :][:MEASURE_S]
    mb_per_s = statistics.mean(second["put_mb_per_s"] for second in settled)
    (t0, first), *_, (t1, last) = (it for it in run.seen if 0 <= it[0] - run.settled_at <= MEASURE_S)
    saved = [sum(node["metrics"]["disk"]["saved_bytes_total"] for node in it["nodes"]) for it in (first, last)]
    spread = (it["second"] for it in results["load"]["series"] if it["put_mb_per_s"] > 0.85 * mb_per_s)
    figures = {
        "acked_mb_per_s_for_three_nodes": round(mb_per_s * run.clients * 3 / nodes, 2),
        # Lower, if followers are falling behind.
        "logged_mb_per_s_a_node": round((saved[1] - saved[0]) / (t1 - t0) / nodes / 1e6, 2),
        "ops_per_s": round(statistics.mean(second["ops_per_s"] for second in settled)),
        "load_spread_s": next(spread, None),
        "ranges": last["ranges"],
    }
    return results | {"settled": figures}


def loss(nodes: int, cluster: Cluster, zones: int = 0, surges: bool = False) -> Results:
    """In an open loop, the fullest node goes silent. With `--endpoint`, destroy the machine that it names.

    If it `surges`, one new folder gets a disk's worth of puts once the repair has begun.
    """
    run = Run(nodes, cluster, zones)
    lost: list[int] = []

    def each_second() -> None:
        nonlocal surges
        if surges and lost and run.seen[-1][1]["nodes"][lost[0]]["silent_seconds"] > REPAIR_AFTER_S:
            surges, rate = False, int(cluster.options.disk_mib_s * 2**20) // 40_000
            shape = f"--prefix=hot/ --size=40KB --load=8MB --zipf=0 --mix=put=1 --steady=1TB --rate={rate} --keep"
            cluster.spawn("bench", f"--endpoint={cluster.endpoint}", "--timeout=60s", *shape.split(), client=True)
        if lost or not run.seen or time.time() < run.settled_at + MEASURE_S:
            return
        members = run.seen[-1][1]["nodes"]
        lost.append(max(range(1, nodes), key=lambda at: members[at]["live_bytes"]))
        print(f"losing {members[lost[0]]['name']}", flush=True)
        if cluster.pids:
            os.kill(cluster.pids[lost[0]], signal.SIGSTOP)
            cluster.callback(os.kill, cluster.pids[lost[0]], signal.SIGKILL)

    with tempfile.NamedTemporaryFile("r") as trace:
        more = f"--rate={cluster.options.rate} --exactly-once --timeout=60s --trace={trace.name} --read-back=0s"
        results = run.bench(MEASURE_S + (cluster.options.seconds or MEASURE_S), more, each_second)
        puts = [
            (float(it["began_unix_s"]), float(it["seconds"])) for it in csv.DictReader(trace) if it["kind"] == "put"
        ]
    return results | {"loss": judge_loss(run.seen, puts)} if lost else results


def judge_loss(seen: list[tuple[float, Figures]], puts: list[tuple[float, float]]) -> Figures:
    def put_ms(share: float, start: float, end: float) -> int:
        times = sorted(seconds for began, seconds in puts if start <= began < end)
        return round(1000 * times[int(share * (len(times) - 1))])

    def copied(status: Figures) -> list[int]:
        return [node["metrics"]["catch_up_bytes_total"] for node in status["nodes"]]

    lost = next(node for _, status in seen for node in status["nodes"] if not node["up"])
    lost_at = min(at - node["silent_seconds"] for at, status in seen for node in status["nodes"] if not node["up"])
    start = lost_at + REPAIR_AFTER_S
    end = next((at for at, status in seen if status.get("ranges_short") == 0), None)
    figures = {
        "lost_MB": lost["live_bytes"] // 10**6,
        "lost_replicas": lost["replicas"],
        "slowest_put_ms": put_ms(1, lost_at - 2, start),
        "puts_over_3_s": sum(seconds > 3 for began, seconds in puts if lost_at - 2 <= began < start),
        "p99_ms_before": put_ms(0.99, lost_at - MEASURE_S, lost_at - 2),
        "p99_ms_in_repair": put_ms(0.99, start, end or seen[-1][0]),
        "repair_s": end and round(end - start, 1),
        "ranges_short": [status["ranges_short"] for at, status in seen if start <= at <= (end or at)][::4],
        "hot_nodes": [status["hot_nodes"] for at, status in seen if start <= at <= (end or at)][::4],
    }
    if end:
        # A peer's pace is that of its best stretch between two looks, so that waits and part seconds don't lower it.
        looks = [(at, copied(status)) for at, status in seen if start - 3 <= at <= end]
        rates = [
            [(b - a) / (t1 - t0) for a, b in zip(was, now, strict=True)] for (t0, was), (t1, now) in pairwise(looks)
        ]
        paces = [max(of_node) for of_node in zip(*rates, strict=True) if max(of_node) > 0]
        figures |= {
            "receivers": len(paces),
            "pace_KB_per_s": round(statistics.median(paces) / 1000),
            "times_one_peer": round(lost["live_bytes"] / statistics.median(paces) / (end - start), 1),
        }
        figures |= judge_pace([it for it in seen if start <= it[0] <= end], lost["zone"])
        figures["most_peers"] = [status["most_peers"] for at, status in seen if at >= end][::20]
    return figures


def judge_pace(seen: list[tuple[float, Figures]], zone: str) -> Figures:
    """From the looks during a repair. Overwrites spare it a third of its bytes at this size, which doesn't count."""

    def total(status: Figures) -> tuple[int, int]:
        nodes = [node["metrics"] for node in status["nodes"] if node["zone"] == zone]
        return sum(it["catch_up_bytes_total"] for it in nodes), sum(it["disk"]["saved_bytes_total"] for it in nodes)

    copied, saved = (last - first for first, last in zip(total(seen[0][1]), total(seen[-1][1]), strict=True))
    per_saved_byte = copied / saved
    return {
        "copied_per_saved_byte": round(per_saved_byte, 3),
        "full_size_hours": round(FULL_SIZE_HOURS_AT_CLIENTS_PACE / per_saved_byte, 2),
    } | judge_estimates(seen)


def judge_estimates(seen: list[tuple[float, Figures]]) -> Figures:
    """Each time that `status` gave, over the true one. The last tenth is left out, where a second makes a factor."""
    (start, _), *_, (end, _) = seen
    looks = [(end - at, status.get("repair_seconds_left")) for at, status in seen if end - at > (end - start) / 10]
    ratios = [given / left for left, given in looks if given is not None]
    return {
        "looks_with_estimate": f"{len(ratios)}/{len(looks)}",
        "estimate_over_truth": [round(pick(ratios, default=0), 2) for pick in (min, max)],
    }
