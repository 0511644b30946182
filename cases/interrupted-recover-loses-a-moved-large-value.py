"""While one node is stopped, a value of 17 MiB is moved to another range. Two disks are lost, and the node returns.
`recover` gets Ctrl-C while it forces the new name's range, and is run again at once, as the manual says. By the time
that it gives the value a name, the pieces have been collected. `control` doesn't interrupt it, and `small` moves a
value of 0.5 MiB. It takes about six minutes.
"""

import signal
import sys
import time

from lib.harness import MIB, check, judge, require
from lib.lost_move import LostMove


@check
def main():
    fleet = LostMove(MIB // 2 if "small" in sys.argv else 17 * MIB)
    fleet.stop(fleet.survivor), fleet.command("mv", fleet.old, fleet.new), fleet.lose_two_disks()
    if "control" not in sys.argv:
        url, log = f"http://127.0.0.1:{fleet.port + fleet.survivor - 1}", fleet.dir / f"n{fleet.survivor}.log"
        first = fleet.spawn("first.txt", fleet.binary, "recover", "--accept-data-loss", fleet.code(), "--endpoint", url)
        is_forced = lambda line: "has forced" in line and f'start: "\\x02{fleet.doomed_start}"' in line
        while first.poll() is None and not any(map(is_forced, log.read_text().splitlines())):
            time.sleep(0.002)
        first.send_signal(signal.SIGINT)
        require(first.wait() != 0, "`recover` ended before it was interrupted")
        print((fleet.dir / "first.txt").read_text())
    fleet.recover()
    fleet.start(*fleet.lost), fleet.command("rule", "confirm"), fleet.healthy(120)
    print(fleet.tool("verify")[1])
    names = fleet.names()
    return judge(names, f"the moved value, which the survivor had, can be read under {names or 'no name'}")
