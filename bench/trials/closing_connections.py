"""15,000 idle connections to one node close together. The slowest save then takes at most twice as long as before.

Each round opens them afresh, and is compared with the same time before its close. The median round counts.
"""

import resource
import socket
import time
from pathlib import Path
from statistics import median

from .load import Load
from .site import Site
from .tools import require, say

WATCHED_S = 2


def main(connections: int = 15_000, rounds: int = 3) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Site(3, mib_s=100, disk_mib=500) as site:
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("10000 65000")
        load, slowest = Load(site, 2000, 200, size=10_000, sigma=0, zipf=0), []
        site.settle(15)
        for _ in range(rounds):
            leads, links = site.leads(), []
            node = max(leads, key=lambda it: leads[it])
            for _ in range(connections):
                links.append(socket.create_connection((site.ip(node), 7400)))
                links[-1].sendall(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
                links[-1].recv(999)
            time.sleep(1 + WATCHED_S)
            began = time.time()
            for link in links:
                link.close()
            took_s = time.time() - began
            time.sleep(1 + WATCHED_S)
            before, after = (load.between(start, start + WATCHED_S, "put") for start in (began - WATCHED_S, began))
            say(f"closed in {took_s:.2f} s\n  before: {before}\n  after:  {after}")
            slowest.append((before.longest, after.longest))
        load.end()
    before_ms, after_ms = map(median, zip(*slowest, strict=True))
    say(f"the slowest save: {after_ms:.0f} ms, against {before_ms:.0f}")
    require(after_ms <= 2 * before_ms, "the goal is twice")
