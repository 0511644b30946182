"""Bursts of large files come beside small saves, whose p99 must stay within twice what it was.

Six nodes, with disks of 50 MiB/s. Others save and read 10 KB documents. Every 2 s, ten files of 2 MB go into one of their
folders. With `text`, every other file is text. REAL_DISKS=1 with `mib_s=25 size=40000 rate=1200 files=3` has capped disks
at 70% of their speed.
"""

import os
import random
import time

from .load import Load
from .site import ROOT, Site, kv
from .tools import parallel, repeating, require, say, sleep_until

FILE_BYTES = 2_000_000


def main(
    seconds: int = 16, mib_s: int = 50, size: int = 10_000, rate: int = 200, files: int = 10, text: bool = False
) -> None:
    source = b"".join(path.read_bytes() for path in sorted(ROOT.glob("crates/*/src/**/*.rs")))
    with Site(6, mib_s=mib_s, disk_mib=900) as site:
        load = Load(site, 4000, rate, size=size, sigma=0, zipf=0)
        site.settle(15)
        folders, took_s = [op.key.rpartition("/")[0] for op in load.ops()[:4]], []

        def burst() -> None:
            starts = [random.randrange(len(source) - FILE_BYTES) for _ in range(files // 2 * text)]
            bodies = [source[start : start + FILE_BYTES] for start in starts]
            bodies += [os.urandom(FILE_BYTES)] * (files - len(bodies))
            folder, began = random.choice(folders), time.time()
            replies = parallel(lambda at: site.call("PUT", kv(f"{folder}/photo{at}"), bodies[at]), range(files))
            require(all(reply.status == 200 for reply in replies), "a file was refused")
            took_s.append(round(time.time() - began, 2))
            sleep_until(began + 2)

        def p99(name: str) -> float:
            began = time.time()
            time.sleep(seconds + 1)
            puts, gets = (load.between(began, began + seconds, kind) for kind in ("put", "get"))
            say(f"{name}:\n  put {puts}\n  get {gets}\n  by second: {load.timeline(began, began + seconds, 1, 'put')}")
            return puts.p99

        control = p99("no bursts")
        with repeating(burst):
            beside = p99("bursts")
        say(f"the bursts took {took_s} s")
        load.end()
    require(beside <= 2 * control, f"p99 rose from {control:.0f} to {beside:.0f} ms")
