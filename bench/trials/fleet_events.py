"""Power cuts beside a node that dies for good. Its fellows' ranges may wait, and the status must say what ends that.

No disk is lost or old. Every key that had no replica on the dead node must be served within a minute, with no operator.
That takes five nodes: among fewer, `recover` may have been run on any one, so all ranges wait for it.
If any other is refused then, the trial follows the advice of `oncekv status`, and all must be served 30 s later.

| `event` | What happens |
|---|---|
| all-at-once | All lose power, and the last node doesn't return |
| one, zone, all | It dies. 70 s later a fellow, the fellow's zone or every node loses power for 5 s |
| early, zone-early | The same for the fellow or its zone, but 10 s later |
| zone-first | The fellow's zone loses power. 70 s later the node dies, and the zone returns |
| patch-first | The fellow is stopped cleanly. 70 s later the node dies, and the fellow returns after a reboot |

In the control, all lose power, and all return. An event takes up to four minutes.
"""

import random
import re
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .site import CLIENTS, Site, kv
from .tools import parallel, require, say, wait_for

EVENTS = ("all-at-once", "one", "zone", "all", "early", "zone-early", "zone-first", "patch-first")
ALONE_S, ADVISED_S = 60, 30


def shut_down(site: Site, *nodes: int, cleanly: bool = False) -> None:
    """Their witnesses go with their machines' memory."""
    witnesses = []
    for link in (link for node in nodes for link in Path(f"/proc/{site.processes[node].pid}/fd").iterdir()):
        with suppress(FileNotFoundError):
            path = link.readlink()
            witnesses += [path] if path.parent == site.dir and path.name.startswith("oncekv-") else []
    require(len(witnesses) == len(nodes), f"{nodes} have the witnesses {witnesses}")
    (site.stop if cleanly else site.kill)(*nodes)
    for path in witnesses:
        path.unlink()


def suffer(site: Site, event: str, dead: int, fellow: int) -> None:
    others = [node for node in site.nodes if node != dead]
    cut = others if event.startswith("all") else site.in_zone(site.zone(fellow)) if "zone" in event else [fellow]
    if event == "all-at-once":
        shut_down(site, *site.nodes)
    elif event.endswith("-first"):
        shut_down(site, *cut, cleanly=event == "patch-first")
        time.sleep(70)
        shut_down(site, dead)
    else:
        shut_down(site, dead)
        time.sleep(10 if "early" in event else 70)
        shut_down(site, *cut)
    time.sleep(5)
    site.start(*cut)


def refused(site: Site, values: dict[str, bytes], within_s: float) -> set[str]:
    """Those that are still refused after so long."""
    end, left = time.monotonic() + within_s, list(values)
    while left and time.monotonic() < end:
        replies = dict(zip(left, parallel(lambda key: site.call("GET", kv(key)), left, len(left)), strict=True))
        left = [key for key, reply in replies.items() if reply.status in (0, 429, 503, 504)]
        wrong = [key for key, reply in replies.items() if key not in left and reply.body != values[key]]
        require(not wrong, f"wrong answers for {wrong}")
        time.sleep(0.5)
    return set(left)


def follow_advice(site: Site, dead: int) -> str:
    command = (*site.on(CLIENTS), site.binary, "status", "--endpoint", site.url(random.choice(site.up())))
    status = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    say(status.partition("\n\n")[0])
    if vouch := re.search(r"`oncekv (node vouch [^`]*)`", status):
        site.tool(*vouch[1].split(), "--yes")
        return "a vouch"
    require(f"if n{dead} can't be started, start a node with an empty folder" in status, "the status has no advice")
    shutil.rmtree(site.dir / f"n{dead}")
    site.start(dead)
    return "an empty node"


def main(control: bool = False, event: str = EVENTS[0], nodes: int = 9) -> None:
    require(event in EVENTS, f"the events are {EVENTS}")
    with Site(nodes, disk_mib=128, round_trip_ms=0, settings={"range.max_size": "1MiB"}) as site:
        values = {f"k{number:03}": random.randbytes(150_000) for number in range(120)}
        for key, value in values.items():
            require(site.call("PUT", kv(key), value).status == 200, f"{key} was not saved")
        wait_for("replicas on every node", lambda: all(it["replicas"] for it in site.status()["nodes"]), 90)
        site.settle()
        dead, routes = nodes, site.routes()
        members = {key: max((it for it in routes if it.start <= key), key=lambda it: it.start).nodes for key in values}
        exposed = {key for key in values if dead in members[key]}
        fellows = [node for key in exposed for node in members[key] if node != dead]
        if control:
            shut_down(site, *site.nodes)
            site.start(*site.nodes)
        else:
            suffer(site, event, dead, max(sorted(fellows), key=fellows.count))
        began = time.monotonic()
        left = refused(site, values, ALONE_S)
        took_s = time.monotonic() - began
        say(f"{len(left)} of {len(values)} keys are refused after {took_s:.0f} s; {len(exposed)} were on n{dead}")
        may_wait = set() if control else exposed if nodes >= 5 else set(values)
        require(left <= may_wait, f"{sorted(left - may_wait)} must not wait")
        if left:
            advice, began = follow_advice(site, dead), time.monotonic()
            left = refused(site, values, ADVISED_S)
            say(f"{len(left)} are refused {time.monotonic() - began:.0f} s after {advice}")
            require(not left, "the advice has not worked")
