"""`oncekv put` reads a pipe that gives 17 MiB at once, and then a little five times a second. The pipe never rests for
`limits.idle`, here 3 s, so the value must be stored. `control` sends the same bytes at the same pace by plain HTTP. It
takes about 10 s.
"""

import os
import subprocess
import sys
import time
from contextlib import suppress

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import MIB, check, judge

FAST, SLOW, STEPS = bytes(17 * MIB), bytes(10_000), 40


def source():
    yield FAST
    for _ in range(STEPS):
        time.sleep(0.2)
        yield SLOW


@check
def main():
    cluster = Fleet(1, {"limits.idle": "3s"})
    if "control" in sys.argv:
        said = f"plain HTTP got {cluster.call('PUT', kv('dump'), source()).status}"
    else:
        env = os.environ | {"ONCEKV_ENDPOINT": f"http://127.0.0.1:{cluster.port}"}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        put = subprocess.Popen([cluster.binary, "put", "dump"], env=env, **pipes)
        with suppress(BrokenPipeError):
            for chunk in source():
                put.stdin.write(chunk)
                put.stdin.flush()
        output = put.communicate(timeout=60)[0].decode().strip()
        said = f"put exited {put.returncode}: {output}"
    return judge(cluster.ask("GET", kv("dump")).body == FAST + SLOW * STEPS, said)
