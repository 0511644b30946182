"""`oncekv put` knows all three nodes, and reads 33 MiB from a pipe within four seconds. One second in, the node that it
sends them to gets SIGTERM. That finishes its requests for up to 10 s, so the put must succeed. `control` sends the same
by plain HTTP, beside the same stop. It takes about 10 s.
"""

import os
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import MIB, check, judge, run


def received(cluster, node):
    sockets = run("ss", "-tniH", "state", "established", f"sport = :{cluster.port + node - 1}")
    return sum(map(int, re.findall(rb"bytes_received:(\d+)", sockets)))


def source(cluster):
    yield bytes(17 * MIB)
    for step in range(16):
        time.sleep(0.25)
        if step == 3:
            node = max(cluster.nodes, key=lambda node: received(cluster, node))
            cluster.down.add(node)
            os.kill(cluster.pids[node], signal.SIGTERM)
        yield bytes(MIB)


@check
def main():
    cluster = Fleet(settings={"storage.capacity": "1GiB"})
    if "control" in sys.argv:
        said = f"plain HTTP got {cluster.call('PUT', kv('dump'), source(cluster)).status}"
    else:
        urls = ",".join(f"http://127.0.0.1:{cluster.port + node - 1}" for node in cluster.nodes)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        put = subprocess.Popen([cluster.binary, "put", "dump"], env=os.environ | {"ONCEKV_ENDPOINT": urls}, **pipes)
        with suppress(BrokenPipeError):
            for chunk in source(cluster):
                put.stdin.write(chunk)
        output = put.communicate(timeout=60)[0].decode().strip()
        said = f"put exited {put.returncode}: {output}"
    return judge(cluster.ask("GET", kv("dump")).body == bytes(33 * MIB), said)
