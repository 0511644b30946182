"""Runs the cases and their controls side by side, each in a network namespace of its own. Needs root.

It fails unless each case shows its bug, and each control holds. A bug may be a race, so a case has five turns to show
it. A control has one.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import HOLDS, SHOWN, product

HERE = Path(__file__).resolve().parent
ALONE = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec timeout 900 "$@"', "-"]
TURNS = 5
CORES_FOR_EACH = 4
# Whether these show depends on the machine's speed, so they may hold too.
MARGINAL = {"mixed-crowd-memory"}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("names", nargs="*", help="by default, all")
names = parser.parse_args().names or sorted({path.stem for path in HERE.glob("*.py")} - {"run"})
env = os.environ | {"ONCEKV_BIN": str(product())}


def ends_with(expected: set[int], name: str, *arguments: str) -> bool:
    began = time.monotonic()
    command = [*ALONE, sys.executable, HERE / f"{name}.py", *arguments]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, env=env, text=True, errors="replace")
    # Python itself exits 1, with nothing on stdout, if a script can't even start.
    status = done.returncode if done.stdout else None
    verdict = {HOLDS: "holds", SHOWN: "shows its bug"}.get(status, "could not be carried out")
    last = done.stdout.strip().rpartition("\n")[2]
    details = "" if status in {*expected, HOLDS} else f"\n{done.stdout}{done.stderr}"
    print(name, *arguments, f"{verdict} ({time.monotonic() - began:.0f} s): {last[:240]}{details}", flush=True)
    return status in expected


def judge_case(name: str) -> str | None:
    expected = {SHOWN, HOLDS} if name in MARGINAL else {SHOWN}
    if any(ends_with(expected, name) for _ in range(TURNS)):
        return None
    return f"{name} no longer shows its bug. If that is fixed, replace the case with a test, and remove the known issue"


def judge_control(name: str) -> str | None:
    return None if ends_with({HOLDS}, name, "control") else f"the control of {name} fails"


with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_EACH)) as pool:
    verdicts = [pool.submit(judge, name) for judge in (judge_case, judge_control) for name in names]
failures = [f"FAILED: {failure}" for verdict in verdicts if (failure := verdict.result())]
sys.exit("\n".join(failures) or None)
