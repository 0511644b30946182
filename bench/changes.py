"""For docs/internals/changes.md: a few changes among many keys, their backup, and readers that wait."""

import asyncio
import http.client
import json
import random
import resource
import statistics
import time
from pathlib import Path
from urllib.parse import quote

from cluster import Cluster, Figures, Results

KEYS = 1_000_000
VALUE_BYTES = 64
CHANGES = 100
READERS = 10_000
ROUNDS = 5
# For the index to take the load into its tables, and for placement to end its splits.
SETTLE_S = 45
IDLE_S = 20


def request(port: int, method: str, path: str, body: bytes | None = None) -> bytes:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request(method, path, body)
    answer = connection.getresponse()
    text = answer.read()
    connection.close()
    if answer.status >= 300:
        raise RuntimeError(f"{method} {path} got {answer.status}: {text!r}")
    return text


def scan(port: int, query: str) -> tuple[list[str], str, float]:
    """Its keys, its point, and the milliseconds until its last byte."""
    began = time.perf_counter()
    text = request(port, "GET", f"/v1/scan?{query}")
    took_ms = 1000 * (time.perf_counter() - began)
    *records, end = map(json.loads, text.splitlines())
    return [record["key"] for record in records], end["point"], round(took_ms, 1)


def change(port: int, keys: list[str]) -> list[str]:
    changed = sorted(random.sample(keys, CHANGES))
    for number, key in enumerate(changed):
        request(port, "PUT", f"/v1/kv/{quote(key)}", random.randbytes(VALUE_BYTES))
        if number % 5 == 0:
            request(port, "DELETE", f"/v1/kv/{quote(key)}")
    return changed


def time_changes(port: int, point: str, changed: list[str]) -> Figures:
    scans = [scan(port + number % 3, f"prefix=b/&since={point}") for number in range(ROUNDS)]
    if any(not set(changed) <= set(keys) for keys, _, _ in scans):
        raise RuntimeError("a change is missing")
    return {"ms": [took_ms for _, _, took_ms in scans], "keys": len(scans[0][0])}


def time_backups(cluster: Cluster, keys: list[str]) -> Figures:
    def seconds(*words: str) -> float:
        began = time.perf_counter()
        cluster.command(*words)
        return round(time.perf_counter() - began, 2)

    figures = {}
    for kind, ending in [("file", ".tar"), ("parts", "/")]:
        full, later = (f"{cluster.dir}/{name}{ending}" for name in ("full", "later"))
        figures[f"{kind}_full"] = seconds("backup", "b/", full)
        change(cluster.options.port, keys)
        figures[f"{kind}_changes"] = seconds("backup", "b/", later, f"--since={full}")
    figures["restore_full"] = seconds("restore", full, "--into=standby/")
    figures["restore_changes"] = seconds("restore", later, "--into=standby/")
    return figures


def usage(pids: list[int]) -> list[tuple[float, int]]:
    """Each process's seconds of CPU, and its resident MB."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return [((int(it[11]) + int(it[12])) / 100, int(it[21]) * 4096 // 10**6) for it in fields]


async def time_waits(cluster: Cluster) -> Figures:
    """All wait at the first node, each for a folder of its own. The puts go through the second."""
    port, before = cluster.options.port, usage(cluster.pids)
    readers = []
    for number in range(READERS):
        answer, sender = await asyncio.open_connection("127.0.0.1", port)
        sender.write(
            f"GET /v1/scan?prefix=b/u{number:08}/&since=now&wait=10m HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
        )
        if not (await answer.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 200"):
            raise RuntimeError(f"reader {number} was refused")
        readers.append((answer, sender))
    began = usage(cluster.pids)
    await asyncio.sleep(IDLE_S)
    ended = usage(cluster.pids)
    heard_ms = []
    for number in random.sample(range(READERS), 1000):
        sent = time.perf_counter()
        request(port + 1, "PUT", f"/v1/kv/b/u{number:08}/new", b"new")
        await readers[number][0].readuntil(b'"count":1,')
        heard_ms.append(round(1000 * (time.perf_counter() - sent), 1))
    return {
        "put_sent_to_heard_ms": {
            "median": statistics.median(heard_ms),
            "p99": sorted(heard_ms)[989],
            "max": max(heard_ms),
        },
        "idle_cores": [round((last[0] - first[0]) / IDLE_S, 2) for first, last in zip(began, ended, strict=True)],
        "more_MB": [last[1] - first[1] for first, last in zip(before, ended, strict=True)],
    }


def changes(cluster: Cluster) -> Results:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster.start_in_memory()
    port = cluster.options.port
    cluster.bench(f"--prefix=b/ --size={VALUE_BYTES} --load={KEYS * VALUE_BYTES} --steady=0 --workers=256")
    keys, point, whole_ms = scan(port, "prefix=b/")
    results: Results = {"whole_scan": {"ms": whole_ms, "keys": len(keys), "point_bytes": len(point)}}
    changed = change(port, keys)
    results["just_after_the_load"] = time_changes(port, point, changed)
    time.sleep(SETTLE_S)
    results["settled"] = time_changes(port, point, changed) | {"ranges": cluster.status()["ranges"]}
    results["waits"] = asyncio.run(time_waits(cluster))
    return results | {"backup_seconds": time_backups(cluster, keys)}
