"""The source removes an `expire` rule. Its standby is given the whole chain, as the manual asks after some faults. That
must remove the copied rule, or fail and say so. `control` restores only the changes. About 30 s.
"""

import sys
import time

from lib.features import set_rule
from lib.harness import check, require
from lib.sites import sites


@check
def main():
    source, standby = sites()
    monday, tuesday = source.dir / "monday.tar", source.dir / "tuesday.tar"
    set_rule(source, "docs/", {"expire": "8s"}), source.put("docs/a", b"text")
    source.must("backup", "", monday), standby.must("restore", monday)
    set_rule(source, "docs/", None)
    source.must("backup", "", tuesday, "--since", monday)
    ran = standby.cli("restore", *([] if "control" in sys.argv else [monday]), tuesday)
    time.sleep(25)
    figure = f"{ran}; the source has {source.keys()}, and the standby {standby.keys()} under {standby.rules()}"
    require(ran.code or standby.keys() == source.keys(), figure)
    return figure
