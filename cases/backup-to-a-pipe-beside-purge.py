"""A backup goes to a pipe that is read slowly, while all its keys are overwritten, also those that it has sent, and
`purge` runs. It must succeed. `control` runs no purge. It takes about 30 s.
"""

import os
import subprocess
import sys

from lib.fleet import Fleet
from lib.harness import MIB, check, judge


@check
def main():
    cluster, keys = Fleet(settings={"storage.capacity": "1GiB"}), [f"doc/{n:03}" for n in range(200)]
    cluster.fill(keys, MIB)
    env = os.environ | {"ONCEKV_ENDPOINT": f"http://127.0.0.1:{cluster.port}"}
    backup = subprocess.Popen(
        [cluster.binary, "backup", "doc/"], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    backup.stdout.read(MIB)
    cluster.fill(keys, 10)
    if "control" not in sys.argv:
        print(cluster.tool("purge", "--accept-bounds")[1])
    said = backup.communicate()[1].decode().strip()
    figure = f"the backup exited {backup.returncode}: {said}"
    return judge(backup.returncode == 0, figure)
