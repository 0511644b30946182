"""A put from a pipe is under way when its node is told to stop. Soon after, that node stands still. A stopping node has
10 s for its requests, so the command must end within 30 s. With `control`, the node stands still without being told to
stop. It takes about 40 s.
"""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

from lib.fleet import Fleet
from lib.harness import MIB, check, judge


@check
def main():
    cluster = Fleet()
    leader = json.loads(cluster.ask("GET", "/v1/routes?prefix=film").body)["routes"][0]["leader"]
    pid = cluster.pids[int(leader.rsplit(":", 1)[1]) - cluster.port + 1]
    put = subprocess.Popen([cluster.binary, "--endpoint", leader, "put", "film"], stdin=subprocess.PIPE, bufsize=0)
    put.stdin.write(os.urandom(17 * MIB))
    time.sleep(1)
    if "control" not in sys.argv:
        os.kill(pid, signal.SIGTERM)
    time.sleep(1.5)
    os.kill(pid, signal.SIGSTOP)
    with suppress(subprocess.TimeoutExpired):
        put.communicate(b"the end", timeout=30)
    has_ended = put.returncode is not None
    return judge(has_ended, "the put has ended" if has_ended else "the put still waits after 30 s")
