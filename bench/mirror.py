"""The experiments behind docs/mirror.md: a mirror's lag and bytes, at 70% of what its source takes without one."""

import copy
import json
import math
import os
import statistics
import time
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


def mirror(workload: str, source: Cluster) -> Results:
    load = f"{workload} --text={source.options.text} --mix=put=100 --steady=10TB --workers=256"
    # Each site has half of the cores, as a second site takes none of the first one's. The clients are at the source.
    cores = sorted(os.sched_getaffinity(0))
    east, west = cores[: len(cores) // 2], cores[len(cores) // 2 :]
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
