"""How soon a cluster gets over the death of a node."""

import time
from collections.abc import Callable

from cluster import Cluster, Figures, Results

VALUE_BYTES = 32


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
    cluster.kill_first()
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
