"""What it costs a node to catch up, by the number of keys that did not change while it was away."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import quote

from cluster import Cluster, Results

VALUE_BYTES = 32
# A thousandth of ten million.
CHANGED_KEYS = 10_000
# Enough to fill the kept log twice over, on a disk of 4 GiB.
WRITES_PER_KEY = 12
WRITERS = 16
PREFIX = "documents/"


def key(document: int) -> str:
    """As `oncekv bench` names it."""
    return f"{PREFIX}u{document // 100:08}/f{document // 20 % 5}/d{document % 20:02}"


def overwrite(address: str, keys: list[str]) -> None:
    with closing(HTTPConnection(address)) as connection:
        for key in keys * WRITES_PER_KEY:
            connection.request("PUT", f"/v1/kv/{quote(key)}", random.randbytes(VALUE_BYTES))
            answer = connection.getresponse()
            body = answer.read()
            if answer.status >= 300:
                raise RuntimeError(body)


def costs(pid: int) -> tuple[float, int]:
    """Its seconds of CPU, and the bytes that it has read from files."""
    tasks = Path(f"/proc/{pid}/task").glob("*/schedstat")
    read_bytes = int(Path(f"/proc/{pid}/io").read_text().split()[1])
    return sum(int(task.read_text().split()[0]) for task in tasks) / 1e9, read_bytes


def catch_up(keys: int, cluster: Cluster) -> Results:
    """The first node is killed as the load ends, and the same number of keys, scattered over all, is overwritten.

    The figures run from its start until the cluster is healthy. So they include its replay, and all else that nodes do.
    """
    cluster.start_in_memory()
    results = cluster.bench(
        f"--prefix={PREFIX} --size={VALUE_BYTES} --load={keys * VALUE_BYTES} --steady=0 --workers=512"
    )
    cluster.until_healthy()
    changed, ranges = list(map(key, random.sample(range(keys), CHANGED_KEYS))), cluster.status()["ranges"]
    cluster.kill(0)
    time.sleep(5)
    address = cluster.endpoint.split(",")[1].removeprefix("http://")
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(lambda writer: overwrite(address, changed[writer::WRITERS]), range(WRITERS)))
    before = [(0.0, 0), *map(costs, cluster.pids[1:])]
    cluster.restart(0)
    seconds = cluster.until_healthy(600)
    used = [(now[0] - then[0], now[1] - then[1]) for then, now in zip(before, map(costs, cluster.pids), strict=True)]
    status = cluster.status()
    cluster.command("verify")
    if cluster.status()["keys"] != keys:
        raise RuntimeError("the keys that were written are not those of the load")
    return results | {
        "caught-up": {
            "seconds": seconds,
            "cpu_s": round(sum(cpu_s for cpu_s, _ in used), 2),
            "read_MB": "+".join(f"{read_bytes / 1e6:.1f}" for _, read_bytes in used),
            "received_KB": status["nodes"][0]["metrics"]["catch_up_bytes_total"] // 1000,
            "ranges": f"{ranges}>{status['ranges']}",
        }
    }
