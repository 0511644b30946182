"""A proxy holds a put's first attempt, which has no `Date`. The client's second attempt, with the same Idempotency-Key,
is acknowledged, and the key is then deleted or overwritten. After 12 minutes the proxy delivers the first attempt.
It must change nothing. `control` delivers it after 5 s. It takes 12 minutes.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, require


@check
def main():
    cluster = Fleet()
    attempt = lambda key: cluster.ask("PUT", kv(key), b"first", {"Idempotency-Key": f"save-{key}"}).status
    require([attempt("deleted"), attempt("overwritten")] == [200, 200], "the second attempts failed")
    require(
        cluster.ask("DELETE", kv("deleted")).status == 204
        and cluster.ask("PUT", kv("overwritten"), b"later").status == 200,
        "a later write failed",
    )
    held_s = 5 if "control" in sys.argv else 720
    time.sleep(held_s)
    late = [attempt("deleted"), attempt("overwritten")]
    deleted, overwritten = cluster.ask("GET", kv("deleted")).status, cluster.ask("GET", kv("overwritten")).body
    figure = f"attempts held for {held_s} s got {late}; the deleted key then gave {deleted}, and the overwritten one {overwritten}"
    require((deleted, overwritten) == (404, b"later"), figure + " (right: 404, and b'later')")
    return figure
