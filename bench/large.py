#!/usr/bin/env python3
"""Puts and gets one large value through each interface, on three nodes with disks of their own.

It checks every answer, and needs root, curl and boto3.
"""

# mypy: disable-error-code="import-untyped"

import argparse
import filecmp
import os
import random
import re
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import boto3

from cluster import Cluster
from disk import REFERENCE_MIB_PER_S, run

RANGE_BYTES = 64 << 10
S3_PORT_OFFSET = 1000


def measure(cluster: Cluster, name: str, size_bytes: int, work: Callable[[], object]) -> None:
    before, began = [disk.counts() for disk in cluster.disks], time.monotonic()
    work()
    seconds = time.monotonic() - began
    cluster.until_healthy()
    pairs = list(zip(before, (disk.counts() for disk in cluster.disks), strict=True))
    written = max(now["written_bytes"] - then["written_bytes"] for then, now in pairs) / size_bytes
    read = sum(now["read_bytes"] - then["read_bytes"] for then, now in pairs) / size_bytes
    print(f"{name}: {size_bytes / seconds / 1e6:.0f} MB/s, written {written:.3f}, read {read:.3f}", flush=True)


def measure_ranges(cluster: Cluster, url: str, value: Path, size_bytes: int) -> None:
    """Each straddles two pieces. The median leaves out what the scrub reads meanwhile."""
    read_bytes, got = [], value.with_name("range")
    for _ in range(21):
        first = random.randrange(1, size_bytes >> 20) * (1 << 20) - RANGE_BYTES // 2
        before = sum(disk.counts()["read_bytes"] for disk in cluster.disks)
        run("curl", "-sSf", "-r", f"{first}-{first + RANGE_BYTES - 1}", "-o", got, url)
        read_bytes.append(sum(disk.counts()["read_bytes"] for disk in cluster.disks) - before)
        with value.open("rb") as whole:
            whole.seek(first)
            assert got.read_bytes() == whole.read(RANGE_BYTES)
    print(f"a 64 KiB range reads {statistics.median(read_bytes) / 2**20:.2f} MiB")


def time_interfaces(cluster: Cluster, size_bytes: int) -> None:
    value, got, url = cluster.dir / "value", cluster.dir / "got", cluster.endpoint.split(",")[0] + "/v1/kv/timed/a"
    with value.open("wb") as file:
        file.writelines(os.urandom(1_000_000) for _ in range(size_bytes // 1_000_000))
    session = boto3.Session("oncekv", "oncekv", region_name="us-east-1")
    s3 = session.client("s3", endpoint_url=f"http://127.0.0.1:{cluster.options.port + S3_PORT_OFFSET}")
    s3.create_bucket(Bucket="timed")
    put_url, get_url = (
        s3.generate_presigned_url(f"{verb}_object", {"Bucket": "timed", "Key": "a"}) for verb in ("put", "get")
    )
    ways: dict[str, list[Callable[[], object]]] = {
        "boto3, in parts": [lambda: s3.upload_file(value, "timed", "a"), lambda: s3.download_file("timed", "a", got)],
        "S3, one request": [lambda: run("curl", "-sSfT", value, put_url), lambda: run("curl", "-sSfo", got, get_url)],
        "HTTP": [lambda: run("curl", "-sSfT", value, url), lambda: run("curl", "-sSfo", got, url)],
        "command": [
            lambda: cluster.command("put", "timed/a", str(value)),
            lambda: cluster.command("get", "timed/a", str(got)),
        ],
    }
    for name, (put, get) in ways.items():
        measure(cluster, f"{name}, put", size_bytes, put)
        measure(cluster, f"{name}, get", size_bytes, get)
        assert filecmp.cmp(value, got, shallow=False)
        got.unlink()
        measure_ranges(cluster, url, value, size_bytes)
        s3.delete_object(Bucket="timed", Key="a")
        began = time.monotonic()
        while cluster.status()["live_bytes"] > 0:
            time.sleep(0.5)
        print(f"its pieces are gone {time.monotonic() - began:.0f} s after a delete")
    peaks = [re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0] for pid in cluster.pids]
    print(f"peak memory: {max(map(int, peaks)) >> 10} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/oncekv", help="the build to measure")
    parser.add_argument("--dir", default="/var/tmp", help="where the disks' images and the value go")
    parser.add_argument("--port", type=int, default=7400, help="as for `oncekv dev`")
    parser.add_argument("--mb", type=int, default=600, help="the value's size")
    parser.add_argument("--disk-gib", type=float, default=4, help="each disk's size")
    parser.add_argument("--disk-mib-s", type=int, default=REFERENCE_MIB_PER_S, help="each disk's cap; 0 for none")
    parser.set_defaults(fs="ext4", endpoint=None, memory_gib=None, node_binary=None, set=[])
    options = parser.parse_args()
    with Cluster(options) as cluster:
        cluster.start()
        time_interfaces(cluster, options.mb * 1_000_000)


if __name__ == "__main__":
    main()
