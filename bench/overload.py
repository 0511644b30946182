"""Surges, greedy neighbours and bursts. Each trial first finds what its cluster takes."""

import csv
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.request import Request, urlopen

from cluster import Cluster, Figures, Results
from crowd import Call, Crowd, signature
from disk import run

S3_PORT_OFFSET = 1000
PATIENCE_S = 2
# The seconds before a surge, and after it. The load is then this part of capacity.
CALM_S = 8
CALM_LOAD = 0.6
SURGE_S = 10
BESIDE_S = 15
# Each has the arguments for its workload, and how many times its mean rate comes for one second in five.
LOADS = {
    "even": ("--workload=drafts --zipf=0", 1.0),
    "uneven": ("--workload=documents --zipf=1.2 --sigma=1.5", 1.0),
    "bursty": ("--workload=drafts --zipf=0.99", 1.4),
}


def start(cluster: Cluster) -> list[int]:
    """Returns the HTTP ports."""
    cluster.start(cluster.options.nodes)
    return [cluster.options.port + node for node in range(cluster.options.nodes)]


def disk_bytes_in(cluster: Cluster, seconds: float) -> int:
    return int(seconds * (cluster.options.disk_mib_s << 20))


def bench(cluster: Cluster, name: str, arguments: str, load_s: float = 3) -> tuple[Results, list[Call]]:
    """Also gives the steady phase's calls that succeeded, or those of the load if there is no other phase."""
    trace, load_bytes = cluster.dir / f"{name}.csv", disk_bytes_in(cluster, load_s * cluster.options.nodes / 3)
    phases = cluster.bench(f"--prefix={name}/ --load={load_bytes} --trace={trace} --workers=128 {arguments}")
    if "load" not in phases or any(phase.get("wrong") for phase in phases.values()):
        raise RuntimeError(f"{name} did not run, or got wrong answers")
    with trace.open() as file:
        calls = [Call(it["kind"], float(it["began_unix_s"]), float(it["seconds"]), 200) for it in csv.DictReader(file)]
    return phases, calls[phases["load"]["latency"]["put"]["ops"] if "steady" in phases else 0 :]


def capacity(cluster: Cluster, arguments: str) -> float:
    """In operations a second. A capped disk takes more in its first second."""
    series = bench(cluster, "capacity", f"{arguments} --duration=5s")[0]["steady"]["series"][1:5]
    cluster.command("rm", "--prefix", "capacity/")
    return float(sum(second["ops_per_s"] for second in series) / len(series))


def between(calls: list[Call], start_unix_s: float, seconds: float) -> list[Call]:
    return [call for call in calls if 0 <= call.due_unix_s - start_unix_s < seconds]


def successes_per_s(calls: list[Call], start_unix_s: float, seconds: float) -> float:
    return sum(it.status == 200 and 0 <= it.due_unix_s + it.seconds - start_unix_s < seconds for it in calls) / seconds


def latency(calls: list[Call]) -> Figures:
    figures = {}
    for kind in ("put", "get"):
        if times := sorted(call.seconds for call in calls if call.kind == kind):
            for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
                figures[f"{kind}_{name}_ms"] = round(1000 * times[round(share * (len(times) - 1))])
    return figures


def percent(part: float, whole: float) -> float:
    return round(100 * part / whole, 1) if whole else 100


def evenly(start_unix_s: float, seconds: float, per_s: float) -> list[float]:
    return [start_unix_s + number / per_s for number in range(int(seconds * per_s))]


def surge(times: int, interface: str, cluster: Cluster) -> Results:
    """Callers give up after 2 s, and don't say so beforehand. The Rust client tries again by itself until then."""
    ports, size = start(cluster), disk_bytes_in(cluster, cluster.options.nodes / 1000)
    puts = f"--size={size} --zipf=0 --mix=put=1"
    most = capacity(cluster, puts)
    calm_per_s, all_s = round(CALM_LOAD * most), 2 * CALM_S + SURGE_S
    if interface == "client":
        burst = f"--burst={times * most / calm_per_s} --burst-for={SURGE_S}s --burst-every={all_s}s"
        limits = f"--duration={all_s}s --deadline={PATIENCE_S}s --unannounced"
        calls = bench(cluster, "saves", f"{puts} --rate={calm_per_s} {burst} {limits}")[1]
    else:
        path = "/v1/kv/saves/"
        if interface == "s3":
            ports, path = [port + S3_PORT_OFFSET for port in ports], "/saves/"
            urlopen(
                Request(f"http://127.0.0.1:{ports[0]}/saves", None, signature("PUT", ports[0], "/saves"), method="PUT")
            ).close()
        due = evenly(time.time() + 2, CALM_S, calm_per_s)
        due += evenly(due[0] + CALM_S, SURGE_S, times * most) + evenly(due[0] + CALM_S + SURGE_S, CALM_S, calm_per_s)
        calls = Crowd(ports, path, 1000, size, patience_s=PATIENCE_S, is_s3=interface == "s3").at_times(due)
    began = min(call.due_unix_s for call in calls) + CALM_S
    during = {"capacity_per_s": round(most)} | latency(
        [it for it in between(calls, began, SURGE_S) if it.status == 200]
    )
    during["succeeded_percent_of_capacity"] = percent(successes_per_s(calls, began + 1, SURGE_S - 1), most)
    if interface != "client":
        failed = [call for call in between(calls, began, SURGE_S) if call.status != 200]
        prompt = sum(call.status == 429 and call.seconds < 0.1 for call in failed)
        during["rest_refused_in_100_ms_percent"] = percent(prompt, len(failed))
    after = [call for call in between(calls, began + SURGE_S + 5, 2) if call.status == 200]
    return {"during": during, "5-s-after": {"succeeded_percent": percent(len(after), 2 * calm_per_s)} | latency(after)}


def beside_saves(cluster: Cluster, rate: float, trouble: Callable[[], Figures]) -> Results:
    """The trouble begins after some seconds of drafts at that rate, and should last for `BESIDE_S`."""
    arguments = f"--workload=drafts --zipf=0 --rate={round(rate)} --duration={BESIDE_S + CALM_S}s"
    with ThreadPoolExecutor() as pool:
        saves = pool.submit(bench, cluster, "saves", arguments)
        time.sleep(CALM_S)
        began, figures = time.time(), trouble()
        phases, calls = saves.result()
    beside = latency(between(calls, began, BESIDE_S)) | {"failed": phases["steady"]["errors"]}
    return {"before": latency(between(calls, began - 3, 3)), "beside": beside | figures}


def beside_import(options: str, cluster: Cluster) -> Results:
    """Others use half of the cluster. The import has a prefix of its own, and no access key."""
    start(cluster)
    most = capacity(cluster, puts := "--workload=drafts --zipf=0 --mix=put=1")

    def trouble() -> Figures:
        arguments = f"{puts} --workers=256 --duration={BESIDE_S}s {options}"
        imported = bench(cluster, "import", arguments, load_s=0.2)[0]["steady"]["puts_per_s"]
        return {"import_percent_of_spare": percent(imported, most / 2)}

    return beside_saves(cluster, most / 2 / 0.7, trouble)


def stalling_disk(cluster: Cluster) -> Results:
    """Each of three disks in turn takes no write for a second."""
    start(cluster)

    def copied_bytes() -> int:
        return sum(node["metrics"]["catch_up_bytes_total"] for node in cluster.status()["nodes"])

    def trouble() -> Figures:
        moving, before_bytes = 0, copied_bytes()
        for disk in cluster.disks[:3]:
            run("sh", "-c", 'fsfreeze -f "$0"; sleep 1; fsfreeze -u "$0"', disk.path)
            for _ in range(BESIDE_S // 3 - 1):
                moving = max(moving, cluster.status()["ranges_moving"])
                time.sleep(1)
        return {"most_ranges_moving": moving, "copied_bytes": copied_bytes() - before_bytes}

    return beside_saves(cluster, CALM_LOAD * capacity(cluster, "--workload=drafts --zipf=0"), trouble)


def beside_large(large_mib: int, get_share: float, cluster: Cluster) -> Results:
    """Small puts and gets share a folder with large ones, which come as fast as they are served."""
    ports = start(cluster)
    small = Crowd(ports, "/v1/kv/user/folder/note", 1000, 8000, get_share=0.5)
    large = Crowd(ports, "/v1/kv/user/folder/video", 256 // large_mib, large_mib << 20, get_share)
    small.load()
    large.load()
    began = time.time() + 5
    with ThreadPoolExecutor() as pool:
        others = pool.submit(large.flat_out, max(4, 32 // large_mib), began, began + BESIDE_S)
        calls = small.at_times(evenly(began - 3, 3 + BESIDE_S, 200))
    beside = latency(between(calls, began, BESIDE_S)) | {"failed": sum(call.status != 200 for call in calls)}
    beside |= {f"later_{name}": ms for name, ms in latency(between(calls, began + 2, BESIDE_S - 2)).items()}
    beside["large_mib_per_s"] = round(successes_per_s(others.result(), began, BESIDE_S) * large_mib)
    return {"before": latency(between(calls, began - 3, 3)), "beside": beside}


def open_loop(name: str, cluster: Cluster) -> Results:
    """At a mean of 70% of capacity."""
    start(cluster)
    workload, peak = LOADS[name]
    mean = 0.7 * capacity(cluster, workload)
    rate = mean * (5 - peak) / 4
    arrivals = f"--rate={round(rate)} --burst={peak * mean / rate} --burst-every=5s --duration={BESIDE_S}s"
    phases, calls = bench(cluster, "saves", f"{workload} {arrivals}")
    return {"steady": {"per_s": round(mean), "failed": phases["steady"]["errors"]} | latency(calls)}


TRIALS: dict[str, Callable[[Cluster], Results]] = {
    **{f"surge-{times}-{it}": partial(surge, times, it) for times in (2, 5) for it in ("client", "http", "s3")},
    "import": partial(beside_import, ""),
    "import-bulk": partial(beside_import, "--bulk"),
    **{f"beside-puts-{mib}MiB": partial(beside_large, mib, 0) for mib in (2, 16)},
    **{f"beside-gets-{mib}MiB": partial(beside_large, mib, 1) for mib in (2, 16)},
    **{f"open-{name}": partial(open_loop, name) for name in LOADS},
    "stalling-disk": stalling_disk,
}
