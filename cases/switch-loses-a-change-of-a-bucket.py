"""One of the source's three nodes is paused during a `--switch`, and a request to remove a bucket's public policy waits
on it. If that is then acknowledged, the bucket must be private at the site that has taken over. With `control` the
request is sent once the node has run for two seconds again. It takes about 20 s.
"""

import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import check, judge
from lib.two_sites import Site

GRANT = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::site/*"}


@check
def main():
    east, west = Site(nodes=3), Site()
    east.s3_must("PUT", "/site")
    east.s3_must("PUT", "/site?policy", json.dumps({"Version": "2012-10-17", "Statement": [GRANT]}).encode())
    east.put("site/salaries", b"private")
    east.must("mirror", "", "--to", west.url, "--once")

    os.kill(east.pids[3], signal.SIGSTOP)
    began = time.monotonic()
    east.must("mirror", "", "--to", west.url, "--switch")
    paused_s = time.monotonic() - began
    if "control" in sys.argv:
        os.kill(east.pids[3], signal.SIGCONT)
        time.sleep(2)
    answer = ThreadPoolExecutor().submit(east.s3, "DELETE", "/site?policy", node=3)
    time.sleep(0.2)
    os.kill(east.pids[3], signal.SIGCONT)
    status = answer.result()
    west.must("mirror", "", "--to", east.url, "--once")
    gets = [site.s3("GET", "/site/salaries", is_signed=False) for site in (east, west)]
    figure = f"after a pause of {paused_s:.1f} s the removal got {status}, and strangers get {gets} at the two sites"
    return judge(status >= 300 or 200 not in gets, figure)
