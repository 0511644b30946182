"""n3 has been dead for 70 s. n1 and n2 lose power together, and are back in a second. They must serve. `control`
reboots them in turn. 2 minutes.
"""

import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, wait_for


@check
def main():
    c = Fleet()
    c.fill(["doc"], value=b"v")
    c.reboot(3)
    time.sleep(70)
    for group in [(1,), (2,)] if "control" in sys.argv else [(1, 2)]:
        c.reboot(*group), c.start(*group)
        wait_for("a read after the reboot", lambda: c.call("GET", kv("doc"), node=group[0]).body == b"v", 40)
    return "the two serve"
