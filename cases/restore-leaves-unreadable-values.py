"""A cluster of one node is backed up. Its drive dies and is replaced, so some values can't be read. The operator runs
`restore --overwrite`. It must bring them back, or fail. With `standby` the node is a standby, and is given the whole
chain again. With `control` the operator first deletes the keys. It takes about 15 s.
"""

import sys

from lib.harness import MIB, check, judge, require
from lib.two_sites import Site, SiteWithDrive


@check
def main():
    site = SiteWithDrive()
    source, options = (Site(), ["--standby"]) if "standby" in sys.argv else (site, [])
    values = source.fill([f"docs/{number:03}" for number in range(100)], MIB)
    backup = source.dir / "monday.tar"
    source.must("backup", "", backup)
    if options:
        site.must("restore", backup, *options)
    site.mount_new_drive()
    require(lost := site.count_wrong(values), "no value was on the drive")
    if "control" in sys.argv:
        site.must("rm", "-r", "docs")
    status, said = site.tool("restore", backup, "--overwrite", *options)
    left = site.count_wrong(values)
    return judge(status or not left, f"{lost} values were unreadable, and {left} are after exit {status}: {said}")
