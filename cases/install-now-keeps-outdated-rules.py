"""A file that is too large for the target holds up a mirror. Meanwhile the source lengthens an expiry to 30 days, and
removes a bucket's public policy, and only then takes a contract and a private object. It is lost, and the operator runs
`--promote --install-now` to keep what has arrived. The contract must stay, and the bucket must be private.

With `first`, the mirror is in its first copy, and the target must have the bucket. With `control`, a snapshot is
complete after the two changes. It takes about 20 s.
"""

import json
import os
import sys
import time

from lib.harness import MIB, check, judge, require, wait_for
from lib.two_sites import Site

GRANT = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::site/*"}


@check
def main():
    east, west = Site(), Site({"storage.capacity": "64MiB"})
    mirror = ("mirror", "", "--endpoint", east.url, "--to", west.url)
    east.s3_must("PUT", "/site")
    east.s3_must("PUT", "/site?policy", json.dumps({"Version": "2012-10-17", "Statement": [GRANT]}).encode())
    east.must("rule", "set", "docs/", "--expire", "3s")
    if "first" not in sys.argv:
        east.must(*mirror, "--once")
    east.must("rule", "set", "docs/", "--expire", "30d")
    east.s3_must("DELETE", "/site?policy")
    if "control" in sys.argv:
        east.must(*mirror, "--once")
    east.put("docs/contract", b"the only copy")
    east.put("site/salaries", b"private")
    east.put("videos/1", os.urandom(80 * MIB))

    process = east.spawn("mirror.log", east.binary, *mirror)
    wait_for("a full target", lambda: "the target is full" in (east.dir / "mirror.log").read_text(), 60)
    east.kill(1)
    process.kill()
    west.must("mirror", "", "--to", west.url, "--promote", "--install-now")
    require(west.has("site/salaries"), "nothing had arrived")
    end = time.monotonic() + 12
    while (is_there := west.has("docs/contract")) and time.monotonic() < end:
        time.sleep(0.5)
    wrong = {
        "the contract was deleted by the old rule": not is_there,
        "anyone can read the private object": west.s3("GET", "/site/salaries", is_signed=False) == 200,
        "the objects have no bucket": west.s3("HEAD", "/site") == 404,
    }
    figure = ", and ".join(what for what, is_so in wrong.items() if is_so)
    return judge(not figure, figure or "the contract stays, and the bucket is private")
