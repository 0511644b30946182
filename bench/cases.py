"""The experiments behind docs/performance.md. Each starts its own cluster, and gives figures by name."""

import json
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster, Figures, Results
from disk import run
from scale import loss, scale

# Gigabytes of live values on a 4 GiB disk, by the percentage that they fill.
FULL = {37: 1.5, 75: 3.1, 85: 3.5}
KEYS = {"zipf": "--zipf=0.99", "uniform": "--zipf=0"}
SHAPES = {
    "documents": "--workload=documents",
    "drafts": "--workload=drafts",
    "8KB": "--size=8000",
    "8KiB": "--size=8KiB",
    "16KiB": "--size=16KiB",
    "small": "--min=1KB --mean=2KB --max=4KB --sigma=0.5",
    "large": "--min=2MiB --mean=6MiB --max=16MiB --sigma=0.7",
    "churn": "--workload=drafts --mix=put=50,delete=40,get=5,list=5",
    "ascending": "--workload=drafts --order=ascending",
    "lone": "--workload=documents --workers=1",
    "crowd": "--workload=drafts --workers=256",
}
# Operations a second that put 70 MB/s, when 70% of them are puts.
RATES = {"documents": 667, "drafts": 2500}


def sizes(cluster: Cluster, percent: int = 75) -> str:
    limit = f"--duration={cluster.options.seconds}s" if cluster.options.seconds else ""
    return f"--load={cluster.gigabytes(FULL[percent])} --steady={cluster.gigabytes(cluster.options.steady_gb)} {limit}"


def steady(shape: str, keys: str, percent: int, cluster: Cluster) -> Results:
    """Loads, overwrites as fast as it can, and then at once reads everything back."""
    cluster.start()
    return cluster.bench(f"{SHAPES[shape]} {KEYS[keys]} {sizes(cluster, percent)} --read-back=0s")


def baseline(cluster: Cluster) -> Results:
    cluster.start()
    return cluster.bench("--load=2GB --steady=10GB")


def open_loop(shape: str, mix: str, cluster: Cluster) -> Results:
    cluster.start()
    return cluster.bench(f"{SHAPES[shape]} {sizes(cluster)} --rate={RATES[shape]} --mix={mix}")


def outage(shape: str, cluster: Cluster) -> Results:
    """In the open loop, a node is killed after 10 s, and started again 10 s later."""
    back: Figures = {}

    def each_second(figures: Figures) -> None:
        second = figures["second"] if figures["phase"] == "steady" else 0
        if second == 10:
            cluster.kill_first()
        elif second == 20:
            cluster.restart_first()
        elif second > 21 and not back and cluster.status()["health"] == "healthy":
            back["caught_up_s"] = second - 20

    cluster.start()
    results = cluster.bench(f"{SHAPES[shape]} {sizes(cluster)} --rate={RATES[shape]}", each_second)
    series = results.get("steady", {}).get("series", [])
    for kind in ("put", "get"):
        worst = (it["latency"].get(kind, {}).get("p99_ms", 0) for it in series if it["second"] not in (11, 12))
        back[f"worst_second_{kind}_p99_ms"] = max(worst, default=0)
    return results | {"outage": back}


def cold_scans(shape: str, cluster: Cluster) -> Results:
    cluster.start()
    return cluster.bench(f"{SHAPES[shape]} --load={cluster.gigabytes(FULL[75])} --steady=0 --read-back=10s")


def delete(shape: str, cluster: Cluster) -> Results:
    """Deletes nine users in ten, whose values lie mixed with the others', and watches the fullest disk."""
    cluster.start()
    results = cluster.bench(f"{SHAPES[shape]} --load={cluster.gigabytes(FULL[75])} --steady=0 --prefix=d/")
    for tens in range(results["load"]["latency"]["put"]["ops"] // 1000 + 1):
        if tens % 10 != 5:
            cluster.command("rm", "--prefix", f"d/u{tens:07}")
    used = []
    for _ in range(60):
        time.sleep(1)
        used.append(max(disk.counts()["used_bytes"] for disk in cluster.disks))
    live_bytes = cluster.status()["live_bytes"]
    under = next((second for second, size in enumerate(used, 1) if size < 1.3 * live_bytes), None)
    return results | {"deleted": {"under_1.3_after_s": under, "used_per_live_at_60_s": round(used[-1] / live_bytes, 2)}}


def shift(cluster: Cluster) -> Results:
    """Small values are thinned out at random, and then large ones have to live in the holes."""
    cluster.start()
    small = cluster.bench(f"--size=16KiB --load={cluster.gigabytes(2.8)} --mix=delete=1 --zipf=0 --duration=10s")
    left = cluster.status()["live_bytes"]
    load = int(cluster.gigabytes(FULL[75])) - left
    large = cluster.bench(f"--mean=1MB --max=4MB --zipf=0 --load={load} --steady={cluster.gigabytes(3)}")
    return {f"small-{phase}": figures for phase, figures in small.items()} | {"left": {"bytes": left}} | large


def uncapped(shape: str, nodes: int, workers: int, cluster: Cluster) -> Results:
    cluster.start(nodes, capped=False)
    return cluster.bench(f"{SHAPES[shape]} {sizes(cluster, 37)} --workers={workers}")


def fio(disks: int, cluster: Cluster) -> Results:
    """What each disk takes with no cap and all busy: direct writes over a written file, and a sync for each batch."""
    cluster.make_disks(disks, capped=False)
    results = {}
    for batch, per_sync in (("150k", 1), ("4m", 1), ("1m", 32)):
        jobs = [f"--name={disk.path.name} --directory={disk.path}" for disk in cluster.disks]
        job = f"--rw=write --direct=1 --overwrite=1 --size=1g --bs={batch} --fdatasync={per_sync}"
        line = f"--output-format=json --time_based --runtime=8 --ioengine=libaio --iodepth={per_sync} {job}"
        report = json.loads(run("fio", *line.split(), *" ".join(jobs).split()))
        results[f"{per_sync}x{batch}"] = {"mb_per_s": min(it["write"]["bw_bytes"] for it in report["jobs"]) // 10**6}
    return results


CASES: dict[str, Callable[[Cluster], Results]] = {
    "baseline": baseline,
    "shift": shift,
    **{f"{s}-{k}-{p}": partial(steady, s, k, p) for s in SHAPES for k in KEYS for p in FULL},
    **{f"{s}-open": partial(open_loop, s, "put=70,get=25,list=5") for s in RATES},
    **{f"{s}-open-scans": partial(open_loop, s, "put=70,get=25,list=4,scan=1") for s in RATES},
    **{f"{s}-outage": partial(outage, s) for s in RATES},
    **{f"{s}-cold": partial(cold_scans, s) for s in SHAPES},
    **{f"{s}-delete": partial(delete, s) for s in SHAPES},
    **{f"{s}-uncapped-{n}x{w}": partial(uncapped, s, n, w) for s in RATES for n in (1, 3) for w in (32, 256)},
    **{f"{case.__name__}-{n}": partial(case, n) for case in (scale, loss) for n in (3, 12, 40, 120)},
    **{f"fio-{n}": partial(fio, n) for n in (1, 3)},
}
