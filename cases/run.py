"""Runs the cases side by side, each in a network namespace of its own, and prints a line for each. Needs root.

Every case is expected to fail. One may pass by luck, so this fails only if a case can't be carried out. With
--control it fails unless all pass.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import BROKEN, product

HERE = Path(__file__).resolve().parent
ALONE = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec timeout 1800 "$@"', "-"]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("names", nargs="*", help="all, by default")
parser.add_argument("--control", action="store_true", help="leave each trigger out")
options = parser.parse_args()
known = {path.stem for path in HERE.glob("*.py")} - {"run"}
names = options.names or sorted(known)
env = os.environ | {"ONCEKV_BIN": str(product())}


def is_as_expected(name: str) -> bool:
    began = time.monotonic()
    command = [*ALONE, sys.executable, HERE / f"{name}.py", *["control"] * options.control]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, env=env, text=True, errors="replace")
    verdict = {0: "holds", BROKEN: "BROKEN"}.get(done.returncode, "shows its bug")
    last = done.stdout.strip().rpartition("\n")[2]
    print(f"{name} {verdict} ({time.monotonic() - began:.0f} s): {last[:240]}", flush=True)
    if done.returncode == BROKEN:
        print(done.stderr, flush=True)
    return done.returncode == 0 or (done.returncode != BROKEN and not options.control)


with ThreadPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 3)) as pool:
    sys.exit(not all(list(pool.map(is_as_expected, names))))
