"""A cluster keeps versions for an hour. Its backup is restored into an empty one, from a machine whose clock is two
hours slow. All nodes' clocks are right. `for` counts from the restore, so the versions must stay. With `control` that
machine's clock is right. It needs `libfaketime`, and takes about 20 s.
"""

import sys
import time
from pathlib import Path

from lib.harness import check, judge, require, run
from lib.two_sites import Site


@check
def main():
    old, new = Site(), Site()
    old.must("rule", "set", "docs/", "--for", "1h")
    for draft in range(5):
        old.put("docs/plan", b"draft %d" % draft)
    old.must("backup", "", "monday.tar")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    require(library, "libfaketime is not installed")
    offset = "+0" if "control" in sys.argv else "-2h"
    clock = ("env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    said = run(*clock, new.binary, "restore", old.dir / "monday.tar", "--endpoint", new.url).decode()
    end = time.monotonic() + 15
    while (count := len(new.scan(prefix="docs/", versions="true")) - 1) == 4 and time.monotonic() < end:
        time.sleep(0.5)
    return judge(count == 4, f"{count} of 4 kept versions are left, seconds after: {said}")
