"""While one node is stopped, a rule is set and a value of 17 MiB is moved to another range. Two disks are lost, and the
node returns. `recover` has undone the rule, so the ranges take no writes, and it can't give the value a name. It says
that the nodes keep the value. The operator takes the manual's steps 4 and 5, and runs `recover` again. By then the
pieces have been collected. `control` sets no rule, and `small` moves a value of 0.5 MiB. It takes about six minutes.
"""

import sys
import time

from lib.harness import MIB, check, judge
from lib.lost_move import LostMove


@check
def main():
    fleet = LostMove(MIB // 2 if "small" in sys.argv else 17 * MIB)
    fleet.stop(fleet.survivor)
    set_rule = lambda: "control" in sys.argv or fleet.command("rule", "set", "k", "--expire", "30d")
    set_rule(), fleet.command("mv", fleet.old, fleet.new)
    fleet.lose_two_disks(), fleet.recover()
    fleet.start(*fleet.lost), time.sleep(30)
    set_rule(), fleet.command("rule", "confirm"), fleet.healthy(120)
    fleet.recover()
    print(fleet.tool("verify")[1])
    names = fleet.names()
    return judge(names, f"the moved value, which the survivor had, can be read under {names or 'no name'}")
