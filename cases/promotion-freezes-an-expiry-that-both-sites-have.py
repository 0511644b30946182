"""Both sites have `rule set --all --expire 5s`, and `docs/` is mirrored and switched. An admin then lengthens that rule
to 30 days at both. A key that is put afterwards must stay. `control` sets the short rule only after the switch. It
takes about 20 s.
"""

import sys
import time

from lib.harness import check, judge
from lib.two_sites import Site


@check
def main():
    east, west = Site(), Site()

    def set_at_both(expire):
        for site in (east, west):
            site.must("rule", "set", "--all", "--expire", expire)

    if "control" not in sys.argv:
        set_at_both("5s")
    east.must("mirror", "docs/", "--to", west.url, "--once")
    east.must("mirror", "docs/", "--to", west.url, "--switch")
    if "control" in sys.argv:
        set_at_both("5s")
    set_at_both("30d")
    west.put("docs/contract", b"the only copy")
    end = time.monotonic() + 15
    while (is_there := west.has("docs/contract")) and time.monotonic() < end:
        time.sleep(0.5)
    fate = "is still there" if is_there else "was deleted within seconds"
    return judge(is_there, f"a key under a rule of 30 days {fate}. The rules: {west.must('rule', 'show')}")
