"""A client loses half its cores, or 1% of its packets, for a minute. Its connections stay bounded, and it is level 2 s later.

`fault` is `cores` or `packets`. Cores are lost as on a busy host: the client stands still for 20 ms in every 40. Packets have
1,500 bytes, and the client's TCP is CUBIC, as on most machines. `plain` has it speak only HTTP. The control loses nothing.
"""

import signal
import time
from pathlib import Path

from disk import run

from .load import Load
from .site import CLIENTS, Site
from .tools import repeating, require, say, sleep_until

NODES = 6
LEVEL_WITHIN_S = 2
# For each node: four shared ones, and a few for first requests and probes. Plain ones have a limit of their own.
MOST_CONNECTIONS = {False: 12, True: 260}
ESTABLISHED = "01"


def connections(pid: int) -> int:
    rows = Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]
    return sum(row.split()[3] == ESTABLISHED for row in rows)


def main(
    fault: str = "packets", control: bool = False, plain: bool = False, seconds: int = 60, rate: int = 1000
) -> None:
    require(fault in ("cores", "packets"), "the fault is `cores` or `packets`")
    with Site(NODES, round_trip_ms=3) as site:
        own, router = site.ip(CLIENTS), site.ip(CLIENTS)[:-1] + "1"
        link = "ip link set eth0 mtu 1500 gso_max_segs 1"
        run(*site.on(CLIENTS), "sh", "-ec", f"{link}; ip route change 10.0.0.0/8 via {router} congctl cubic")
        load, counts = Load(site, 3000, rate, size=40_000, sigma=0, clients=1, plain=plain), []
        site.settle(25)

        def count() -> None:
            counts.append((time.time(), connections(load.process.pid)))
            time.sleep(0.1)

        def steal() -> None:
            for number in (signal.SIGSTOP, signal.SIGCONT):
                load.process.send_signal(number)
                time.sleep(0.02)

        with repeating(count):
            time.sleep(10)
            began = time.time()
            if fault == "packets" and not control:
                drops = (
                    f"add rule ip lossy via ip {end} {own} numgen random mod 100 0 drop" for end in ("saddr", "daddr")
                )
                chain = "add chain ip lossy via { type filter hook forward priority 1; }"
                # A packet between zones is forwarded twice, once of them from the delay line.
                run("nft", "; ".join(["add table ip lossy", chain, "add rule ip lossy via iifname far accept", *drops]))
            with repeating(*[steal] * (fault == "cores" and not control)):
                sleep_until(began + seconds)
            run("nft", "add table ip lossy; delete table ip lossy")
            ended = time.time()
            time.sleep(LEVEL_WITHIN_S + 8)
        load.end()
        spans = {
            "before": (began - 10, began - 1),
            "during": (began, ended),
            "after": (ended + LEVEL_WITHIN_S, ended + 9),
        }
        puts = {name: load.between(*span, "put") for name, span in spans.items()}
        for name, (start, end) in spans.items():
            say(f"{name}: {max(count for at, count in counts if start <= at < end)} connections; put {puts[name]}")
        behind_s = max(op.due + op.wait for op in load.between(began, ended).ops) - ended
        say(f"what was due during the fault had ended {behind_s:.2f} s after it")
    require(max(count for _, count in counts) <= NODES * MOST_CONNECTIONS[plain], "it had too many connections")
    is_level = behind_s <= LEVEL_WITHIN_S and puts["after"].p50 <= 2 * puts["before"].p50
    require(
        is_level and not puts["during"].failed, f"the goal is to be level within {LEVEL_WITHIN_S} s, with no failure"
    )
