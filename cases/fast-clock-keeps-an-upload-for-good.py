"""One of three nodes has a clock that is a year fast while a multipart upload is begun on it. The node then restarts
with the right time. The upload must go after `s3.upload_lifetime`, as one that was begun on another node does.
With `control` the clock is right. It needs libfaketime. About 40 seconds.
"""

import re
import sys
import time
from pathlib import Path

from lib.fleet import Fleet
from lib.harness import check, judge, require, wait_for
from lib.signing import call_s3

LIFETIME_S = 6


@check
def main():
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    require(library, "libfaketime is not installed")
    cluster = Fleet(settings={"s3.upload_lifetime": f"{LIFETIME_S}s"})
    require(call_s3(cluster, 1, "PUT", "/documents", b"").status == 200, "no bucket")
    offset = "+0" if "control" in sys.argv else "+365d"
    faking = ("env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    cluster.stop(3), cluster.start(3, wrapper=(*faking, "FAKETIME_DISABLE_SHM=1")), cluster.healthy(), time.sleep(3)
    for node in (1, 3):
        begin = lambda: call_s3(cluster, node, "POST", f"/documents/on-n{node}?uploads=", b"").status == 200
        wait_for(f"an upload on n{node}", begin, 20)
    cluster.stop(3), cluster.start(3), cluster.healthy(), time.sleep(4 * LIFETIME_S)
    listing = call_s3(cluster, 1, "GET", "/documents?uploads=")
    require(listing.status == 200, f"the listing got {listing.status}")
    left = re.findall("<Key>(.*?)<", listing.body.decode())
    require("on-n1" not in left, "no upload has been removed")
    dates = re.findall("<Initiated>(.*?)<", listing.body.decode())
    return judge(not left, f"after four lifetimes these uploads are left: {left}, dated {dates}")
