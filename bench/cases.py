"""The experiments behind docs/performance.md. Each starts its own cluster, and gives figures by name."""

import json
import time
from collections.abc import Callable
from functools import partial
from urllib.request import urlopen

import zones
from backups import backup
from catch_up import catch_up
from changes import changes
from cluster import Cluster, Figures, Results
from deaths import silent_deaths, silent_deaths_s3, stand_in
from disk import run
from mirror import mirror, mirror_cost
from overload import TRIALS
from purge import purge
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
    "mixed-small": "--min=4KB --mean=16KB --max=256KB --sigma=0.8",
    "small": "--min=1KB --mean=2KB --max=4KB --sigma=0.5",
    "large": "--min=2MiB --mean=6MiB --max=16MiB --sigma=0.7",
    "churn": "--workload=drafts --mix=put=50,delete=40,get=5,list=5",
    "ascending": "--workload=drafts --order=ascending",
    "lone": "--workload=documents --workers=1",
    "crowd": "--workload=drafts --workers=256",
}
# Each text's arguments, and the gigabytes to overwrite for each of --steady-gb.
TEXTS = {
    "autosave": ("--workload=autosave", 3),
    "autosave-wide": ("--workload=autosave --sessions=70000", 6),
    "text-drafts": ("--workload=text-drafts", 2.5),
    "half-text": ("--workload=half-text", 2),
}
WORKERS = "--workers=128"
# Operations a second that put 70 MB/s, when 70% of them are puts.
RATES = {"documents": 667, "drafts": 2500}


def sizes(cluster: Cluster, percent: int = 75, longer: float = 1) -> str:
    limit = f"--duration={cluster.options.seconds}s" if cluster.options.seconds else ""
    steady_bytes = cluster.gigabytes(cluster.options.steady_gb * longer)
    return f"--load={cluster.gigabytes(FULL[percent])} --steady={steady_bytes} {limit}"


def saves(shape: str, cluster: Cluster) -> str:
    """The arguments for a workload of either kind, on disks that its own bytes would make 75% full."""
    if shape not in TEXTS:
        keys = KEYS["zipf" if shape in RATES else "uniform"]
        return f"{SHAPES[shape]} {keys} {sizes(cluster)} {WORKERS}"
    if not cluster.options.text:
        raise SystemExit(f"{shape} needs --text")
    workload, longer = TEXTS[shape]
    return f"{workload} --text={cluster.options.text} {sizes(cluster, longer=longer)} {WORKERS}"


def save(shape: str, rate: int | None, cluster: Cluster) -> Results:
    """In an open loop at this many operations a second, or else as fast as it can."""
    arguments = saves(shape, cluster)
    cluster.start()
    return cluster.bench(f"{arguments} --rate={rate}" if rate else arguments)


def at_given_rate(shape: str, cluster: Cluster) -> Results:
    return save(shape, cluster.options.rate, cluster)


def at_70_percent(shape: str, cluster: Cluster) -> Results:
    """Finds the highest rate, and then holds 70% of it on a fresh cluster."""
    with Cluster(cluster.options) as first:
        most = save(shape, None, first)
    if "FAILED" in most:
        return most
    return {"flat-out": most["steady"]} | save(shape, round(0.7 * most["steady"]["ops_per_s"]), cluster)


def full_of_text(cluster: Cluster) -> Results:
    """A first, small load shows how much of this text it takes to fill 75% of the disks."""
    arguments, sample_bytes = saves("text-drafts", cluster), int(cluster.gigabytes(0.4))
    with Cluster(cluster.options) as first:
        first.start()
        sample = first.bench(f"{arguments} --load={sample_bytes} --steady=0")["load"]
    cluster.start()
    # A load frees nothing, so all that it writes is its values' room, and a little for the journal and the index.
    return cluster.bench(f"{arguments} --load={cluster.gigabytes(FULL[75] / sample['written_per_acked_byte'])}")


def sorting_under_load(cluster: Cluster) -> Results:
    """Cold 8 KiB values lie for two minutes beside 40 MB/s of saves, and are then scanned a folder at a time."""
    cluster.start()
    cold = f"--size=8KiB --load={cluster.gigabytes(0.8)} --steady=0 --prefix=cold/"
    results = {"cold": cluster.bench(cold)["load"]}
    results |= cluster.bench(f"--workload=drafts --load={cluster.gigabytes(1)} --rate=1430 --duration=120s")
    before = [disk.counts() for disk in cluster.disks]
    for user in range(0, results["cold"]["latency"]["put"]["ops"] // 100, 10):
        with urlopen(f"{cluster.endpoint.split(',')[0]}/v1/scan?values=true&prefix=cold/u{user:08}/f0/") as folder:
            folder.read()
    after = [disk.counts() for disk in cluster.disks]
    size, reads = (sum(b[it] - a[it] for a, b in zip(before, after, strict=True)) for it in ("read_bytes", "reads"))
    return results | {"scans": {"KiB_a_read": round(size / max(reads, 1) / 1024, 1)}}


def in_memory(shape: str, cluster: Cluster) -> Results:
    """With the nodes' folders in memory, the processors are the limit."""
    cluster.start_in_memory()
    seconds = cluster.options.seconds or 20
    return cluster.bench(f"{SHAPES[shape]} --load=1GB --mix=put=1 --sites=8 --workers=512 --duration={seconds}s")


def edits(workload: str, start: Callable[[Cluster], None], cluster: Cluster) -> Results:
    """Saves that send only what has changed. Compare their puts a second, and the bytes written for each."""
    source = "versions" if "versions" in workload else "text"
    if not getattr(cluster.options, source):
        raise SystemExit(f"this case needs --{source}")
    start(cluster)
    shape = f"--workload={workload} --{source}={getattr(cluster.options, source)}"
    load_bytes = cluster.gigabytes(FULL[37 if source == "versions" else 75])
    pace = f"--workers=512 --rate={cluster.options.rate}" if cluster.options.rate else "--workers=512"
    return cluster.bench(f"{shape} --load={load_bytes} --duration={cluster.options.seconds or 40}s {pace}")


def many_keys(cluster: Cluster) -> Results:
    """100 million small values. Give it --disk-gib 64 and --memory-gib 2."""
    cluster.start(capped=False)
    keys = "--size=100B --load=10GB --order=ascending --zipf=0 --workers=1024"
    return cluster.bench(f"{keys} --mix=put=1,get=1 --rate=20000 --duration={cluster.options.seconds or 120}s")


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
            cluster.kill(0)
        elif second == 20:
            cluster.restart(0)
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


SAVES = [*TEXTS, "documents", "drafts", "8KiB", "16KiB", "mixed-small"]
CASES: dict[str, Callable[[Cluster], Results]] = {
    "baseline": baseline,
    "shift": shift,
    "text-drafts-full": full_of_text,
    "sorting-under-load": sorting_under_load,
    "many-keys": many_keys,
    "autosave-edits": partial(edits, "autosave --edits", Cluster.start),
    "autosave-edits-memory": partial(edits, "autosave --edits", Cluster.start_in_memory),
    "appends": partial(edits, "appends", Cluster.start),
    "versions": partial(edits, "versions", Cluster.start),
    "versions-edits": partial(edits, "versions --edits", Cluster.start),
    **{s: partial(at_given_rate, s) for s in SAVES},
    **{f"{s}-70": partial(at_70_percent, s) for s in SAVES},
    **{f"{s}-memory": partial(in_memory, s) for s in ("8KiB", "drafts")},
    **{f"{s}-{k}-{p}": partial(steady, s, k, p) for s in SHAPES for k in KEYS for p in FULL},
    **{f"{s}-open": partial(open_loop, s, "put=70,get=25,list=5") for s in RATES},
    **{f"{s}-open-scans": partial(open_loop, s, "put=70,get=25,list=4,scan=1") for s in RATES},
    **{f"{s}-outage": partial(outage, s) for s in RATES},
    **{f"{s}-cold": partial(cold_scans, s) for s in SHAPES},
    **{f"{s}-delete": partial(delete, s) for s in SHAPES},
    **{f"{s}-uncapped-{n}x{w}": partial(uncapped, s, n, w) for s in RATES for n in (1, 3) for w in (32, 256)},
    "changes": changes,
    "mirror-autosave": partial(mirror, "--workload=autosave --load=800MB"),
    "mirror-edits": partial(mirror, "--workload=autosave --load=800MB --edits"),
    "mirror-cost": partial(mirror_cost, "--workload=autosave --load=200MB", False),
    "mirror-cost-history": partial(mirror_cost, "--workload=autosave --load=200MB", True),
    "mirror-documents": partial(mirror, "--workload=half-text --load=1GB"),
    "purge": purge,
    **{f"{case.__name__}-{n}": partial(case, n) for case in (scale, loss, backup) for n in (3, 12, 40, 120)},
    **{f"loss-in-zones-{n}": partial(loss, n, zones=3) for n in (12, 30, 60)},
    "surge-in-repair-30": partial(loss, 30, zones=3, surges=True),
    "zone-returns": partial(zones.under_load, zones.returns),
    "zone-is-rebuilt": partial(zones.under_load, zones.is_rebuilt),
    **{f"catch-up-{n}k": partial(catch_up, n * 1000) for n in (200, 1000, 2000, 10_000)},
    "silent-deaths": silent_deaths,
    "silent-deaths-s3": silent_deaths_s3,
    **{f"stand-in-{n}k": partial(stand_in, n * 1000) for n in (200, 2500, 10_000)},
    **{f"fio-{n}": partial(fio, n) for n in (1, 3)},
    **TRIALS,
}
