"""A mirror's target is one node. Its drive dies and is replaced, so some values can't be read, and the locked target
takes no puts. The source saves a small change to each even key. `--once` must then make the sites equal, or fail.
`control` keeps the drive. It takes about 15 s.
"""

import sys

from lib.harness import MIB, check, judge
from lib.two_sites import Site, SiteWithDrive


@check
def main():
    east, west = Site({"storage.capacity": "1GiB"}), SiteWithDrive()
    values = east.fill([f"docs/{number:03}" for number in range(100)], MIB)
    mirror = ("mirror", "", "--to", west.url, "--once")
    east.must(*mirror)
    if "control" not in sys.argv:
        west.mount_new_drive()
    saved = {key: values.pop(key) + b"one more line" for key in list(values)[::2]}
    for key, value in saved.items():
        east.put(key, value)
    status, _ = east.tool(*mirror, timeout=60)
    old, new = west.count_wrong(values), west.count_wrong(saved)
    figure = f"`--once` exited {status}, and the target can't read {old} of 50 old values, and {new} of 50 new ones"
    return judge(status != 0 or old + new == 0, figure)
