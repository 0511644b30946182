"""The experiments behind docs/sizing.md: throughput as nodes are added, and the loss of a node under load."""

import csv
import os
import random
import signal
import statistics
import tempfile
import threading
import time
from contextlib import suppress
from itertools import pairwise
from subprocess import CalledProcessError

from cluster import Cluster, Figures, Results

# Live values, as a part of what the disks hold.
FULL = 0.6
WORKERS_PER_NODE = 8
# Of the steady phase, left out of every figure, so that placement has met the uneven traffic.
SETTLE_S = 40
# After the last figure, so that of several clients none is measured while another has stopped.
LINGER_S = 15
LOSE_AT_S = 90
REPAIR_AFTER_S = 10


def workload(nodes: int, cluster: Cluster) -> str:
    """Drafts with Zipf keys. With a site for every three nodes, the hottest key takes an eighth of a disk."""
    nodes //= cluster.options.clients
    load_bytes = int(FULL * cluster.options.disk_gib * 2**30 * nodes / 3)
    size = f"--load={load_bytes} --sites={nodes // 3} --workers={WORKERS_PER_NODE * nodes}"
    return f"--workload=drafts --max=400KB {size} --seed={random.getrandbits(32)} --timeout=5m"


def scale(nodes: int, cluster: Cluster) -> Results:
    cluster.start(nodes)
    end_s = SETTLE_S + (cluster.options.seconds or 60)
    results = cluster.bench(f"{workload(nodes, cluster)} --duration={end_s + LINGER_S}s")
    if "steady" not in results:
        return results
    settled, load = results["steady"]["series"][SETTLE_S:end_s], results["load"]["series"]
    mb_per_s = statistics.mean(second["put_mb_per_s"] for second in settled)
    figures = {
        "mb_per_s_for_three_nodes": round(mb_per_s * cluster.options.clients * 3 / nodes, 2),
        "ops_per_s": round(statistics.mean(second["ops_per_s"] for second in settled)),
        "load_spread_s": next((it["second"] for it in load if it["put_mb_per_s"] > 0.85 * mb_per_s), None),
        "ranges": cluster.status()["ranges"],
    }
    return results | {"settled": figures}


class Watch(threading.Thread):
    """Takes the cluster's status over and over, with its time."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster, self.ended = cluster, threading.Event()
        self.seen: list[tuple[float, Figures]] = []

    def run(self) -> None:
        while not self.ended.wait(1):
            with suppress(CalledProcessError):
                status = self.cluster.status()
                if status["complete"]:
                    self.seen.append((time.time(), status))


def loss(nodes: int, cluster: Cluster) -> Results:
    """In an open loop, the fullest node goes silent. With `--endpoint`, destroy a machine when told to."""
    cluster.start(nodes, setting=(f"repair.after={REPAIR_AFTER_S}s",))
    watch = Watch(cluster)

    def each_second(figures: Figures) -> None:
        if (figures["phase"], figures["second"]) != ("steady", LOSE_AT_S):
            return
        members = cluster.status()["nodes"]
        at = max(range(nodes), key=lambda at: members[at]["live_bytes"])
        print(f"losing {members[at]['name']}", flush=True)
        watch.start()
        if cluster.pids:
            os.kill(cluster.pids[at], signal.SIGSTOP)
            cluster.callback(os.kill, cluster.pids[at], signal.SIGKILL)

    with tempfile.NamedTemporaryFile("r") as trace:
        pace = f"--rate={cluster.options.rate} --duration={LOSE_AT_S + (cluster.options.seconds or 90)}s"
        rest = f"--exactly-once --trace={trace.name} --read-back=0s"
        results = cluster.bench(f"{workload(nodes, cluster)} {pace} {rest}", each_second)
        puts = [(float(it["began_unix_s"]), float(it["seconds"])) for it in csv.DictReader(trace) if it["kind"] == "put"]
    watch.ended.set()
    return results | {"loss": judge_loss(watch.seen, puts)} if watch.seen else results


def judge_loss(seen: list[tuple[float, Figures]], puts: list[tuple[float, float]]) -> Figures:
    def put_ms(share: float, start: float, end: float) -> int:
        times = sorted(seconds for began, seconds in puts if start <= began < end)
        return round(1000 * times[int(share * (len(times) - 1))])

    def copied(status: Figures) -> list[int]:
        return [node["metrics"]["catch_up_bytes_total"] for node in status["nodes"]]

    noticed, lost = next((at, node) for at, status in seen for node in status["nodes"] if not node["up"])
    lost_at = min(at - node["silent_seconds"] for at, status in seen for node in status["nodes"] if not node["up"])
    start = lost_at + REPAIR_AFTER_S
    whole = (at for at, status in seen if at > noticed and not status["ranges_at_risk"] + status["ranges_unavailable"])
    end = next(whole, None)
    figures = {
        "lost_MB": lost["live_bytes"] // 10**6,
        "lost_replicas": lost["replicas"],
        "slowest_put_ms": put_ms(1, lost_at - 2, start),
        "p99_ms_before": put_ms(0.99, lost_at - LOSE_AT_S + SETTLE_S, lost_at - 2),
        "p99_ms_in_repair": put_ms(0.99, start, end or seen[-1][0]),
        "repair_s": end and round(end - start, 1),
    }
    if end:
        # A peer's pace is that of its best stretch between two looks, so that waits and part seconds don't lower it.
        looks = [(at, copied(status)) for at, status in seen if start - 3 <= at <= end]
        rates = [[(b - a) / (t1 - t0) for a, b in zip(was, now, strict=True)] for (t0, was), (t1, now) in pairwise(looks)]
        paces = [max(of_node) for of_node in zip(*rates, strict=True) if max(of_node) > 0]
        figures |= {
            "receivers": len(paces),
            "pace_KB_per_s": round(statistics.median(paces) / 1000),
            "times_one_peer": round(lost["live_bytes"] / statistics.median(paces) / (end - start), 1),
        }
    return figures
