"""A cluster of one node keeps history. Its drive dies and is replaced, and the operator puts every key again, as
`status` and docs/backup.md advise. A backup must then succeed, or else it or `verify` must name a key whose version is
in the way. `control` keeps no history. It takes about a minute.
"""

import re
import sys

from lib.harness import MIB, check, judge, require
from lib.two_sites import SiteWithDrive


@check
def main():
    site, keys = SiteWithDrive(), [f"docs/{number:03}.pdf" for number in range(100)]
    if "control" not in sys.argv:
        site.must("rule", "set", "docs/", "--history")
    values = site.fill(keys, MIB)
    site.mount_new_drive()
    require(site.count_wrong(values), "no value was on the drive")
    require(not site.count_wrong(site.fill(keys, 100)), "the new values can't be read")
    status, said = site.tool("backup", "", "monday.tar", "--timeout", "2s")
    is_named = re.search(r"\d\.pdf", said + site.tool("verify")[1] + site.tool("status")[1])
    figure = f"the backup exited {status}, and {'a' if is_named else 'no'} key was named: {said[-200:]}"
    return judge(status == 0 or is_named, figure)
