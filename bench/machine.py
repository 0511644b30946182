#!/usr/bin/env python3
"""Prints a line of JSON each second, with this machine's counters and its node's metrics.

`timeline.py` and `breakdown.py` read those. For a node with TLS, set ONCEKV_CA and ONCEKV_TOKEN_FILE.
"""

import argparse
import json
import os
import re
import socket
import ssl
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from urllib.request import Request, urlopen

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = 100
# Of IPv4, and of TCP with timestamps.
HEADER_BYTES = 52


def machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu_{name}_s": int(count) / TICKS_PER_S for name, count in zip(CPU_FIELDS, ticks, strict=False)}
    rows = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    return (
        counters
        | {f"tcp_{name}": float(count) for name, count in zip(*rows, strict=True)}
        | {f"disk_busy_s:{fields[2]}": int(fields[12]) / 1e3 for fields in disks if int(fields[12])}
    )


def thread_counters() -> dict[str, float]:
    """For the threads of every `oncekv`, by their name: how long they have run, and have waited for a core."""
    counters: dict[str, float] = defaultdict(float)
    for name in Path("/proc").glob("[0-9]*/comm"):
        # A process or a thread may end meanwhile.
        with suppress(OSError):
            for thread in name.parent.glob("task/*") if name.read_text() == "oncekv\n" else ():
                kind = (thread / "comm").read_text().strip()
                ran_ns, waited_ns, _ = (thread / "schedstat").read_text().split()
                counters[f"ran_s:{kind}"] += int(ran_ns) / 1e9
                counters[f"waited_for_core_s:{kind}"] += int(waited_ns) / 1e9
    return counters


class Traffic:
    """The IP bytes, both ways, of the connections that this machine has opened to some hosts' servers."""

    def __init__(self, servers: list[str]) -> None:
        self.servers = {f"{socket.gethostbyname(host)}:{port}" for host, port in (it.split(":") for it in servers)}
        self.by_connection: dict[str, int] = {}
        self.total = 0

    def counters(self) -> dict[str, float]:
        """It misses a connection's last second."""
        listing = subprocess.check_output(("ss", "-tinHO", "state", "established"), text=True)
        before, self.by_connection = self.by_connection, {}
        for _, _, local, peer, details in (line.split(maxsplit=4) for line in listing.splitlines()):
            if peer in self.servers:
                counts = re.findall(r"\b(bytes_sent|bytes_received|segs_out|segs_in):(\d+)", details)
                size = sum(int(count) * (HEADER_BYTES if name.startswith("segs") else 1) for name, count in counts)
                self.by_connection[local + peer] = size
                self.total += max(size - before.get(local + peer, 0), 0)
        return {"distant_bytes": self.total}


def node_metrics(request: Request, trust: ssl.SSLContext) -> dict[str, float]:
    with suppress(OSError), urlopen(request, timeout=0.8, context=trust) as answer:
        rows = (line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if not line.startswith("#"))
        return {name: float(number) for name, number in rows if "_bucket{" not in name}
    return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoint", nargs="?", help="the node's URL, if the machine has one")
    parser.add_argument("--distant", nargs="*", default=[], metavar="HOST:PORT", help="the servers of other zones")
    options = parser.parse_args()
    endpoint, traffic = options.endpoint, Traffic(options.distant)
    token_file = os.environ.get("ONCEKV_TOKEN_FILE")
    headers = {"Authorization": f"Bearer {Path(token_file).read_text().strip()}"} if token_file else {}
    trust = ssl.create_default_context(cafile=os.environ.get("ONCEKV_CA"))
    while True:
        time.sleep(1 - time.time() % 1)
        line = {"second": int(time.time())} | machine_counters() | thread_counters()
        if options.distant:
            line |= traffic.counters()
        if endpoint:
            line |= node_metrics(Request(f"{endpoint}/metrics", headers=headers), trust)
        print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
