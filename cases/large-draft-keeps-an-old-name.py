"""A file of 17 MiB is saved twice in `inbox/`, and moved to `ada/`. Ada's account is deleted at once, and purged. No file
may have its old name, then or afterwards. With `control` it is saved once. It takes about 30 s.
"""

import os
import sys
import time

from lib.harness import MIB, check, judge
from lib.two_sites import Site


@check
def main():
    site, text = Site(), os.urandom(17 * MIB)
    for ending in [b"2"] if "control" in sys.argv else [b"1", b"2"]:
        site.put("inbox/diagnosis", text + ending)
    site.must("mv", "inbox/diagnosis", "ada/1")
    site.must("rm", "-r", "ada")
    said = site.must("purge", "--prefix", "ada/")
    left = site.files_with(b"diagnosis")
    time.sleep(25)
    later = site.files_with(b"diagnosis")
    return judge(not (left or later), f"the old name is in the files {left}, and 25 s later in {later}, after: {said}")
