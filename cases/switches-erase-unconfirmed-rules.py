"""A mirror's target loses two of three disks, and is recovered. The mirror mends it unaided, rules included. The sites
are switched and switched back, and only then does an admin run `rule confirm`, at both. The first site, which has lost
nothing, must still have its expiry and its `for`. `control` confirms before the switches. It takes about three minutes.
"""

import re
import sys

from lib.harness import check, judge, require, wait_for
from lib.two_sites import Site


@check
def main():
    east, west = Site(), Site(nodes=3)
    east.must("rule", "set", "trash/", "--expire", "7d", "--for", "30d")
    east.put("trash/a", b"a")
    east.must("mirror", "", "--to", west.url, "--once")
    before = east.must("--json", "rule", "show")

    west.kill(1, 2, 3)
    west.erase(2, 3)
    west.start(1)
    wait_for("an answer", west.status, 40)
    code = re.search(r"--accept-data-loss (\w+)", west.tool("recover")[1])
    require(code, "`recover` gave no code")
    west.must("recover", "--accept-data-loss", code[1])
    west.start(2, 3)
    west.healthy()

    east.must("mirror", "", "--to", west.url, "--once")
    if "control" in sys.argv:
        west.must("rule", "confirm")
    east.must("mirror", "", "--to", west.url, "--switch")
    west.must("mirror", "", "--to", east.url, "--switch")
    for site in (east, west):
        site.must("rule", "confirm")
    east.must("mirror", "", "--to", west.url, "--once")
    is_same = east.must("--json", "rule", "show") == before
    return judge(is_same, f"the first site's rules are {east.must('rule', 'show')}")
