"""A cluster of one node is backed up, and its values are overwritten with others of the same size. Its drive dies and
is replaced. `restore --overwrite` must replace the values that can't be read. With `control` the later values are a
byte longer. It takes about a minute.
"""

import sys

from lib.harness import MIB, check, judge, require
from lib.two_sites import SiteWithDrive


@check
def main():
    site, keys = SiteWithDrive(), [f"docs/{number:03}" for number in range(100)]
    values = site.fill(keys, MIB)
    site.must("backup", "", "monday.tar")
    later = site.fill(keys, MIB + ("control" in sys.argv))
    site.mount_new_drive()
    require(site.count_wrong(later), "no value was on the drive")
    status, said = site.tool("restore", "monday.tar", "--overwrite", "--timeout", "2s")
    left = site.count_wrong(values)
    return judge(status == 0 and not left, f"{left} of 100 keys are not restored, after exit {status}: {said[-200:]}")
