"""An operator begins to restore one file over its present value, and stops that with Ctrl-C. Later the account is
deleted. After `purge`, no file of the node may have the key's name. With `control` the restore ends. It takes 10 s.
"""

import os
import signal
import subprocess
import sys
import time

from lib.harness import MIB, check, judge, require
from lib.two_sites import Site

KEY = "users/ada/diagnosis.pdf"


@check
def main():
    site = Site()
    site.put(KEY, os.urandom(MIB))
    site.must("backup", "", "monday.tar")
    site.put(KEY, b"a later value")
    archive = (site.dir / "monday.tar").read_bytes()
    command = [site.binary, "restore", "--prefix", KEY, "--overwrite", "--endpoint", site.url]
    restore = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0)
    restore.stdin.write(archive[: MIB // 2])
    time.sleep(2)
    if "control" in sys.argv:
        restore.communicate(archive[MIB // 2 :])
        require(restore.returncode == 0, "the restore failed")
    else:
        restore.send_signal(signal.SIGINT)
        restore.wait(30)
    site.must("rm", "-r", "users/ada")
    said = site.must("purge")
    left = site.files_with(b"diagnosis")
    return judge(not left, f"the name is in the files {left}, after: {said}")
