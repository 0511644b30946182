"""A zone of three is lost under an open loop, and either returns or is rebuilt in the other two."""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from cluster import Cluster, Figures, Results
from scale import REPAIR_AFTER_S, judge_estimates

NODES = 9
ZONES = 3
LOST = range(ZONES - 1, NODES, ZONES)
# Live values, as a part of the disks' size.
FULL = 0.52
SETTLE_S = 30
OUTAGE_S = 60
TRIAL_S = 200


def under_load(trial: Callable[[Cluster], Figures], cluster: Cluster) -> Results:
    cluster.start(NODES, setting=(f"repair.after={REPAIR_AFTER_S}s",), zones=ZONES)
    load_bytes = int(FULL * cluster.options.disk_gib * 2**30 * NODES / ZONES)
    shape = f"--workload=drafts --max=400KB --sites={ZONES} --load={load_bytes} --exactly-once --timeout=60s"
    trials: list[Future[Figures]] = []
    with ThreadPoolExecutor() as pool:

        def each_second(figures: Figures) -> None:
            if (figures["phase"], figures["second"]) == ("steady", SETTLE_S):
                trials.append(pool.submit(trial, cluster))

        pace = f"--rate={cluster.options.rate} --duration={SETTLE_S + TRIAL_S}s"
        results = cluster.bench(f"{shape} {pace}", each_second)
        return results | {"zone": trials[0].result()} if trials else results


def saved_bytes(status: Figures) -> int:
    """By one of the zones that stay."""
    return sum(node["metrics"]["disk"]["saved_bytes_total"] for node in status["nodes"][::ZONES])


def returns(cluster: Cluster) -> Figures:
    before = cluster.status()
    for node in LOST:
        cluster.kill(node)
    time.sleep(OUTAGE_S)
    for node in LOST:
        cluster.restart(node)
    seen = [(time.time(), cluster.status())]
    while seen[-1][1]["health"] != "healthy":
        time.sleep(1)
        seen.append((time.time(), cluster.status()))
    (back_at, back), *_, (healthy_at, healthy) = seen
    zone = [healthy["nodes"][node] for node in LOST]
    logged_bytes = sum(node["metrics"]["disk"]["saved_bytes_total"] for node in zone)
    return {
        "held_MB": sum(node["live_bytes"] for node in zone) // 10**6,
        "saved_in_outage_MB": (saved_bytes(back) - saved_bytes(before)) // 10**6,
        "saved_in_catch_up_MB": (saved_bytes(healthy) - saved_bytes(back)) // 10**6,
        "fetched_MB": sum(node["metrics"]["catch_up_bytes_total"] for node in zone) // 10**6,
        "logged_MB": logged_bytes // 10**6,
        "healthy_s": round(healthy_at - back_at),
    } | judge_estimates(seen)


def is_rebuilt(cluster: Cluster) -> Figures:
    def fullest_percent() -> float:
        return round(max(disk.used_percent() for node, disk in enumerate(cluster.disks) if node not in LOST), 1)

    looks = [fullest_percent()]
    for node in LOST:
        cluster.kill(node)
    time.sleep(2 * REPAIR_AFTER_S)
    cluster.command("repair", "resume")
    for _ in range(TRIAL_S - 3 * REPAIR_AFTER_S):
        time.sleep(1)
        looks.append(fullest_percent())
    status = cluster.status()
    for node in LOST:
        cluster.restart(node)
    disks = [node["metrics"]["disk"] for node in status["nodes"] if node["up"]]
    return {
        "df_percent": looks[::20],
        "not_free_percent": round(max(100 - 100 * it["available_bytes"] / it["capacity_bytes"] for it in disks), 1),
        "ranges_short": f"{status['ranges_at_risk']}/{status['ranges']}",
    }
