"""How soon a cluster gets over the death of a node."""

import json
import os
import random
import signal
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from urllib.request import Request, urlopen

from catch_up import PREFIX, key
from cluster import Cluster, Figures, Results
from disk import run
from overload import S3_PORT_OFFSET

VALUE_BYTES = 32
SMALL_RANGES = "range.max_size=8MiB"
DRAFTS, DRAFT_BYTES = 4000, 40_000
# The seconds at which the first three nodes fall silent, and for how long.
DEATHS, SILENCE_S = (10, 25, 40), 5


def until(cluster: Cluster, holds: Callable[[Figures], bool]) -> tuple[float, float]:
    """When the status first showed that, and the slowest that the last node has answered pings meanwhile, in ms."""
    deadline, slowest_us = time.monotonic() + 1200, 0
    while not holds(status := cluster.status()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"the status is still {status}")
        slowest_us = max(slowest_us, (status["nodes"][-1]["metrics"]["delays"] or {}).get("round_trip_us", 0))
        time.sleep(0.2)
    return time.monotonic(), slowest_us / 1000


def stand_in(keys: int, cluster: Cluster) -> Results:
    """The first of three nodes is killed, and a fourth has to stand in for all of it. Its repair is then begun."""
    cluster.start_in_memory(4)
    cluster.command("node", "drain", "n4")
    results = cluster.bench(f"--size={VALUE_BYTES} --load={keys * VALUE_BYTES} --steady=0 --workers=512")
    cluster.until_healthy()
    cluster.kill(0)
    killed = time.monotonic()
    time.sleep(5)
    cluster.command("node", "undrain", "n4")
    began, _ = until(cluster, lambda status: "stand_ins" in status["nodes"][-1])
    votes, keys_ping_ms = until(cluster, lambda status: status["nodes"][1]["safe_to_stop"])
    received_bytes = cluster.status()["nodes"][-1]["metrics"]["catch_up_bytes_total"]
    cluster.spawn("node", "drain", "n1", f"--endpoint={cluster.endpoint}")
    repaired, values_ping_ms = until(cluster, lambda status: status["health"] == "healthy")
    cluster.command("verify")
    return results | {
        "three-voters": {
            "seconds": round(votes - killed, 1),
            "copying_s": round(votes - began, 1),
            "received_MB": received_bytes // 10**6,
            "slowest_ping_ms": keys_ping_ms,
        },
        "three-copies": {"seconds": round(repaired - votes, 1), "slowest_ping_ms": values_ping_ms},
    }


def timed_put(endpoint: str, delay_s: float) -> float:
    """In ms. It fails unless the answer is 200."""
    time.sleep(delay_s)
    began, url = time.monotonic(), f"{endpoint}/v1/kv/{key(random.randrange(DRAFTS))}.plain"
    with urlopen(Request(url, random.randbytes(DRAFT_BYTES), method="PUT")):
        return 1000 * (time.monotonic() - began)


def freeze_in_turn(cluster: Cluster, more: str, each_second: Callable[[], None] = lambda: None) -> Results:
    """Three of six nodes freeze in turn, which closes no connection."""

    def on_second(figures: Figures) -> None:
        if figures["phase"] == "steady":
            each_second()
            for pid, death in zip(cluster.pids, DEATHS, strict=False):
                if figures["second"] in (death, death + SILENCE_S):
                    os.kill(pid, signal.SIGSTOP if figures["second"] == death else signal.SIGCONT)

    for pid in cluster.pids:
        cluster.callback(os.kill, pid, signal.SIGCONT)
    sizes = f"--size={DRAFT_BYTES} --load={DRAFTS * DRAFT_BYTES} --steady=100GB --duration={DEATHS[-1] + 15}s"
    load = f"--mix=put=70,get=30 --rate={cluster.options.rate or 500} --workers=512"
    results = cluster.bench(f"{sizes} {load} {more}", on_second)
    slowest = {f"{kind}_ms": figures["max_ms"] for kind, figures in results["steady"]["latency"].items()}
    status = cluster.status()
    failovers = sum(node["metrics"]["failovers_total"] for node in status["nodes"])
    return results | {"slowest": slowest, "elections": {"ranges": status["ranges"], "failovers": failovers}}


def silent_deaths(cluster: Cluster) -> Results:
    """Saves go through the Rust client, and plain HTTP."""
    plain: list[Future[float]] = []

    def each_second() -> None:
        plain.extend(pool.submit(timed_put, cluster.endpoint.split(",")[-1], at / 50) for at in range(50))

    cluster.start(6, setting=(SMALL_RANGES,))
    with ThreadPoolExecutor(200) as pool:
        results = freeze_in_turn(cluster, f"--prefix={PREFIX}", each_second)
    results["slowest"]["plain_put_ms"] = round(max(put.result() for put in plain))
    return results


def silent_deaths_s3(cluster: Cluster) -> Results:
    """Saves go through S3 on the nodes that stay, under a stored access key, whose lease needs the system range."""
    secrets = Path(cluster.enter_context(tempfile.TemporaryDirectory()), "secrets")
    run(cluster.options.binary, "secrets", secrets, "localhost")
    os.environ["ONCEKV_TOKEN"] = (secrets / "admin.key").read_text()
    cluster.callback(os.environ.pop, "ONCEKV_TOKEN")
    cluster.start(6, setting=(SMALL_RANGES, f"auth.admin_key={secrets}/admin.key"))
    os.environ["ONCEKV_TOKEN"] = json.loads(cluster.command("key", "create", "--role=admin"))["token"]
    staying = (f"http://127.0.0.1:{cluster.options.port + S3_PORT_OFFSET + node}" for node in range(len(DEATHS), 6))
    return freeze_in_turn(cluster, f"--s3={','.join(staying)}")
