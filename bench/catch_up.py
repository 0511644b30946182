"""What it costs a node to catch up, by the number of keys that did not change while it was away."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import quote

from cluster import Cluster, Results
from disk import run

VALUE_BYTES = 32
# A thousandth of ten million.
CHANGED_KEYS = 10_000
# Enough to fill the kept log twice over, on a disk of 4 GiB.
WRITES_PER_KEY = 12
WRITERS = 16
# A node that is killed sooner after the load replays the load's end, which is no part of catching up.
CHECKPOINT_S = 35
# The overwrites split ranges, and the other nodes then count the halves' keys.
COUNTING_S = 3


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
    """The same number of keys, scattered over all, is overwritten while the first node is down."""
    cluster.start_in_memory()
    results = cluster.bench(f"--size={VALUE_BYTES} --load={keys * VALUE_BYTES} --steady=0 --workers=512")
    cluster.until_healthy()
    listed = run(cluster.options.binary, "ls", f"--endpoint={cluster.endpoint}").splitlines()
    changed, ranges = random.sample(listed, CHANGED_KEYS), cluster.status()["ranges"]
    time.sleep(CHECKPOINT_S)
    cluster.kill_first()
    time.sleep(5)
    address = cluster.endpoint.split(",")[1].removeprefix("http://")
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(lambda writer: overwrite(address, changed[writer::WRITERS]), range(WRITERS)))
    time.sleep(COUNTING_S)
    before = [(0.0, 0), *map(costs, cluster.pids[1:])]
    cluster.restart_first()
    seconds = cluster.until_healthy(600)
    used = [(now[0] - then[0], now[1] - then[1]) for then, now in zip(before, map(costs, cluster.pids), strict=True)]
    status = cluster.status()
    cluster.command("verify")
    return results | {
        "caught-up": {
            "seconds": seconds,
            "cpu_s": round(sum(cpu_s for cpu_s, _ in used), 2),
            "read_MB": "+".join(f"{read_bytes / 1e6:.1f}" for _, read_bytes in used),
            "received_KB": status["nodes"][0]["metrics"]["catch_up_bytes_total"] // 1000,
            "ranges": f"{ranges}>{status['ranges']}",
        }
    }
