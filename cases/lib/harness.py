"""Runs one case: builds the product, prints the result last, and leaves nothing behind."""

import ctypes
import functools
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

SLOWDISK = Path(__file__).resolve().with_name("slowdisk")
TEMP = Path(tempfile.gettempdir()).resolve()
LIBC = ctypes.CDLL(None)
MIB = 1 << 20
HOLDS, SHOWN, BROKEN = 0, 1, 2  # exit statuses; the last is of a case that could not be carried out
folders, disks = [], []  # what clean() removes
TEAR_DOWN = """exec &>/dev/null
for disk in "${@:2:$1}"; do (
  for try in {1..100}; do mountpoint -q "$disk" && ! "$0" down "$disk" || break; sleep 0.3; done
  losetup -nO NAME -j "$disk.img" | xargs -r losetup -d  # if it was only half made
) & done; wait; rm -rf -- "${@:$1+2}"
"""


class Short(Exception):
    """A step on the way to the case's question has failed."""


class Shown(Exception):
    """The case's bug has shown. The message is the figure."""


def require(holds, why):
    if not holds:
        raise Short(why)


def judge(holds, figure):
    """Ends a case, with whether its promise holds."""
    if not holds:
        raise Shown(figure)
    return figure


def wait_for(what, test, seconds):
    """Returns the first true result of test(). `what` may be a function, asked only on failure."""
    end = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > end:
            raise Short(f"not within {seconds} s: {what() if callable(what) else what}")
        time.sleep(0.1)
    return result


def parallel(function, items, workers=16):
    pool = ThreadPoolExecutor(workers)
    try:
        return list(pool.map(function, items))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def run(*command, timeout=120, must=True, **options):
    """Runs a command and returns its output. Its own session keeps our caller's signals from it."""
    done = subprocess.run(
        list(map(str, command)),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        timeout=timeout,
        start_new_session=True,
        **options,
    )
    said = ((done.stdout if done.returncode else b"") + done.stderr)[-5000:].decode(errors="replace").strip()
    if must and said:
        print(said)
    require(
        not (must and done.returncode), f"{Path(command[0]).name} exited {done.returncode}: " + said.split("\n")[-1]
    )
    return done.stdout


def scratch():
    folders.append(Path(tempfile.mkdtemp(prefix="oncekv-case-", dir=TEMP)))
    return folders[-1]


@functools.cache
def product():
    if not os.environ.get("ONCEKV_BIN"):
        run("cargo", "build", "--release", "--target-dir", "target", timeout=1800)
    return Path(os.environ.get("ONCEKV_BIN") or "target/release/oncekv").resolve()


def descendants():
    """The ids of the processes that this check started, directly or not."""
    children, found = {}, [os.getpid()]
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError):
            parent = int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
            children.setdefault(parent, []).append(int(pid))
    for pid in found:
        found += children.get(pid, [])
    return found[1:]


def kill(pids, seconds=30):
    """kill -9 for all at once, then waits until their last threads are gone."""
    handles, end = [], time.monotonic() + seconds
    for pid in pids:
        with suppress(ProcessLookupError):
            handles.append(os.pidfd_open(pid))
            signal.pidfd_send_signal(handles[-1], signal.SIGKILL)
    for handle in handles:
        select.select([handle], [], [], max(0, end - time.monotonic()))
        os.close(handle)


def clean():
    """Ends our processes, and removes our disks and folders from a script that goes on even if we are killed."""
    for _ in range(2):  # again, for a child born meanwhile
        kill(descendants(), seconds=0.5)
    if folders:
        run("bash", "-c", TEAR_DOWN, SLOWDISK, len(disks), *disks, *folders, must=False)
    disks.clear(), folders.clear()


def finish(code, figure):
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    logs = sorted(log for folder in folders for log in folder.glob("*.log")) if code else []
    said = b"".join(b"--- %s\n%s\n" % (log.name.encode(), run("tail", "-n5", log, must=False)) for log in logs)
    clean()
    with suppress(OSError):
        os.write(1, said + (" ".join(figure.split()) + "\n").encode())
    os._exit(code)


def check(main):
    """Decorates a check's main(), which ends in judge(), and runs it at once."""
    sys.stdout.reconfigure(line_buffering=True)
    LIBC.prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER: orphans stay our descendants
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, lambda *_: finish(BROKEN, "stopped by a signal"))
    try:
        finish(HOLDS, main())
    except Shown as shown:
        finish(SHOWN, str(shown))
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        finish(BROKEN, f"{type(error).__name__}: {error}")
