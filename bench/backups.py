"""The experiment behind docs/internals/backups.md: a backup in parts as nodes are added, and what it costs puts."""

import csv
import json
import statistics
import tempfile
import threading
import time
from pathlib import Path

from cluster import Cluster, Figures, Results

# Live values, as a part of what the disks hold.
FULL = 0.4
# The puts beside it, as a part of what the disks can write.
BUSY = 0.3
MEAN_BYTES = 100_000
# For placement to spread what was loaded.
SETTLE_S = 30
QUIET_S = 10


def backup(nodes: int, cluster: Cluster) -> Results:
    """Loads uncapped disks, caps them, and backs up into memory beside an open loop of overwrites."""
    cluster.start(nodes, capped=False)
    groups, mib_per_s = nodes / 3, cluster.options.disk_mib_s
    load_bytes = int(FULL * cluster.options.disk_gib * 2**30 * groups)
    results: Results = {}
    folder = Path(cluster.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-", dir="/dev/shm")))
    times: dict[str, tuple[float, float, Figures]] = {}

    def timed(name: str, *words: str) -> None:
        began = time.time()
        report = json.loads(cluster.command(*words))
        times[name] = (began, time.time(), report)

    def moved_bytes() -> int:
        return sum(node["metrics"]["catch_up_bytes_total"] for node in cluster.status()["nodes"])

    def back_up() -> None:
        moved_before = moved_bytes()
        before = [disk.counts()["read_bytes"] for disk in cluster.disks]
        timed("full", "backup", "", f"{folder}/full/")
        read_bytes = sorted(disk.counts()["read_bytes"] - was for disk, was in zip(cluster.disks, before, strict=True))
        results["read_MB"] = {"each_disk": [size // 10**6 for size in read_bytes]}
        results["read_MB"]["for_moves"] = (moved_bytes() - moved_before) // 10**6
        timed("changes", "backup", "", f"{folder}/changes.tar", f"--since={folder}/full")
        timed("check", "check-backup", f"{folder}/full", f"{folder}/changes.tar")

    thread = threading.Thread(target=back_up)

    def each_second(figures: Figures) -> None:
        second = figures["second"] if figures["phase"] == "steady" else 0
        if second == SETTLE_S:
            for disk in cluster.disks:
                disk.cap(mib_per_s)
        elif second == SETTLE_S + QUIET_S:
            thread.start()

    rate = round(BUSY * mib_per_s * 2**20 * groups / MEAN_BYTES)
    seconds = SETTLE_S + QUIET_S + round(2 * load_bytes / nodes / (mib_per_s << 20))
    puts = f"--load={load_bytes} --max=400KB --mean={MEAN_BYTES} --zipf=0 --mix=put=1 --rate={rate}"
    results |= cluster.bench(f"{puts} --duration={seconds}s --trace={folder}/ops.csv", each_second)
    thread.join()
    with (folder / "ops.csv").open() as trace:
        ops = [(float(it["began_unix_s"]), float(it["seconds"])) for it in csv.DictReader(trace)]

    def p99_ms(start: float, end: float) -> float:
        return round(1000 * statistics.quantiles([took for at, took in ops if start <= at < end], n=100)[-1], 1)

    for name, (began, ended, report) in times.items():
        results[name] = {"seconds": round(ended - began, 1), "MB/s": round(report["bytes"] / (ended - began) / 1e6)}
    began, ended, _ = times["full"]
    return results | {"put_p99_ms": {"before": p99_ms(began - QUIET_S + 1, began), "during": p99_ms(began, ended)}}
