"""For docs/internals/backups.md: a mirror's lag and bytes, and what it takes from its source's top rate."""

import copy
import json
import math
import os
import statistics
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from urllib.parse import quote

from changes import request, scan
from cluster import Cluster, Figures, Results

LOAD_SHARE = 0.7
PEAK_S = 8
STEADY_S = 20


def probe_lag(source: Cluster, target: Cluster, began: Event, ended: Event) -> list[float]:
    """The seconds from a put's answer until the target has it, for new keys all over the load's."""
    began.wait()
    keys, lags = scan(source.options.port, "prefix=b/")[0], list[float]()
    while not ended.is_set():
        key = quote(f"{keys[len(lags) * 7919 % len(keys)].rsplit('/', 1)[0]}-probe/{len(lags)}.")
        request(source.options.port, "PUT", f"/v1/kv/{key}", b"probe")
        stored = time.monotonic()
        while not scan(target.options.port, f"prefix={key}")[0]:
            time.sleep(0.02)
        lags.append(round(time.monotonic() - stored, 2))
        # Or each put would come just after a pass.
        time.sleep(len(lags) * 0.137 % 0.5)
    return lags


def spread(seconds: list[float]) -> Figures:
    return {"median": round(statistics.median(seconds), 2), "max": max(seconds)}


def saves(workload: str, options: Namespace) -> str:
    return f"{workload} --text={options.text} --mix=put=100 --steady=10TB --workers=256"


def halves(cores: list[int]) -> tuple[list[int], list[int]]:
    """Each site has one, as a second site takes none of the first one's cores. The clients are at the source."""
    return cores[: len(cores) // 2], cores[len(cores) // 2 :]


def top_rate(workload: str, options: Namespace, has_history: bool, is_mirrored: bool) -> Figures:
    cores, far = sorted(os.sched_getaffinity(0)), copy.copy(options)
    far.port += 100
    with Cluster(options) as source, Cluster(far) as target:
        source.callback(os.sched_setaffinity, 0, cores)
        for site, own in zip((source, target), halves(cores), strict=True):
            os.sched_setaffinity(0, own)
            site.start_in_memory(options.nodes)
        words = ("mirror", "b/", f"--to={target.endpoint}")
        if has_history:
            source.command("rule", "set", "b/", "--history")
        if is_mirrored:
            source.command(*words, "--once")
            target.spawn(*words, f"--endpoint={source.endpoint}", "--json")
        os.sched_setaffinity(0, halves(cores)[0])
        results = source.bench(f"{saves(workload, options)} --prefix=b/ --duration={options.seconds or STEADY_S}s")
        if "FAILED" in results:
            raise RuntimeError("the load has failed")
        figures = {name: round(results["steady"][name], 2) for name in ("ops_per_s", "cpu_s_per_acked_gb")}
        if is_mirrored:
            figures["last_lag_s"] = json.loads(source.command(*words, "--status"))["lag_seconds"]
        return figures


def mirror_cost(workload: str, has_history: bool, cluster: Cluster) -> Results:
    """Each run has fresh sites. A rate that the mirror has not kept up with shows in its lag."""
    alone, mirrored = (top_rate(workload, cluster.options, has_history, it) for it in (False, True))
    lost = {"percent": round(100 * (1 - mirrored["ops_per_s"] / alone["ops_per_s"]), 1)}
    return {"alone": alone, "mirrored": mirrored, "lost": lost}


def mirror(workload: str, source: Cluster) -> Results:
    """At 70% of what the source takes without one."""
    load, cores = saves(workload, source.options), sorted(os.sched_getaffinity(0))
    east, west = halves(cores)
    os.sched_setaffinity(0, east)
    source.start_in_memory()
    peak = source.bench(f"{load} --prefix=a/ --duration={PEAK_S}s")["steady"]["ops_per_s"]
    source.command("rm", "-r", "a/")
    options = copy.copy(source.options)
    options.port += 100
    with Cluster(options) as target, ThreadPoolExecutor() as pool:
        os.sched_setaffinity(0, west)
        target.start_in_memory()
        words = ("mirror", "b/", f"--to={target.endpoint}")
        process = target.spawn(*words, f"--endpoint={source.endpoint}", "--json")
        os.sched_setaffinity(0, east)
        reports: list[Figures] = []
        pool.submit(lambda: reports.extend(map(json.loads, process.stdout or [])))
        began, ended, shown = Event(), Event(), list[Figures]()
        probes = pool.submit(probe_lag, source, target, began, ended)

        def each_second(figures: Figures) -> None:
            if figures["phase"] == "steady":
                began.set()
                shown.append(reports[-1])

        try:
            rate, seconds = int(LOAD_SHARE * peak), options.seconds or STEADY_S
            steady = source.bench(f"{load} --prefix=b/ --rate={rate} --duration={seconds}s", each_second)["steady"]
        finally:
            ended.set()
            began.set()
            os.sched_setaffinity(0, cores)
        figures = {"peak_per_s": round(peak), "probed_s": spread(probes.result()), "parts": shown[-1]["parts"]}
        figures["shown_s"] = spread([report["lag_seconds"] or math.inf for report in shown])
        figures["each_shown_s"] = [round(report["lag_seconds"] or math.inf, 1) for report in shown]
        keys, size, sent = (shown[-1][name] - shown[len(shown) // 4][name] for name in ("keys", "bytes", "sent_bytes"))
        figures |= {"bytes_per_value": size // keys, "sent_per_value": sent // keys}
        source.command(*words, "--once")
        process.terminate()
        if source.command("ls", "b/") != target.command("ls", "b/"):
            raise RuntimeError("the two sites differ")
    return {"steady": steady, "mirror": figures}
