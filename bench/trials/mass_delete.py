"""300,000 keys are deleted by their prefix, and the p99 of others' saves must stay within twice what it was.

Three nodes, with drives of 100 MiB/s. Others save and read 10 KB documents.
"""

import time

from .load import Load
from .site import Site
from .tools import require, say


def main(thousands: int = 300) -> None:
    with Site(3, mib_s=100, disk_mib=1500) as site:
        load = Load(site, 2000, 200, size=10_000, sigma=0, zipf=0)
        for at in range(thousands):
            batch = b"".join(b'{"put":"big/%06d%03d","size":1}\nx\n' % (at, it) for it in range(1000))
            require(site.call("POST", "/v1/batch", batch).status == 200, "a batch was refused")
        time.sleep(13)
        began = time.time()
        say(site.tool("rm", "--prefix", "big/").strip())
        ended = time.time()
        time.sleep(1)
        control, beside = load.between(began - 10, began, "put"), load.between(began, ended, "put")
        say(f"before: {control}\nin the {ended - began:.1f} s that it took: {beside}")
        load.end()
    require(beside.p99 <= 2 * control.p99, f"p99 rose from {control.p99:.0f} to {beside.p99:.0f} ms")
