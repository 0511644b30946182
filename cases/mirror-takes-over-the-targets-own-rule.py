"""The target keeps all versions by a rule that was set there. The source sets the same rule, and later shortens its
own. docs/mirror.md: a rule that was set at the target stays, and the mirror spares the versions that it keeps. In
`control` the source sets the short rule straight away. About 40 s.
"""

import sys
import time

from lib.features import set_rule
from lib.harness import check, require, wait_for
from lib.sites import sites


@check
def main():
    source, target = sites()
    set_rule(target, "docs/", {"history": {}})
    source.mirror(target)
    for value in (b"1", b"2", b"3"):
        source.put("docs/a", value)
        wait_for("the copy", lambda: target.get("docs/a") == value, 30)
    before = target.history("docs/a")
    time.sleep(7)
    if "control" not in sys.argv:
        set_rule(source, "docs/", {"history": {}})
    time.sleep(10), print(target.progress())
    set_rule(source, "docs/", {"history": {"for": "1s"}})
    time.sleep(22)
    after = target.history("docs/a")
    figure = f"the target had {before} and has {after}, under {target.rules()}, and says {target.progress()}"
    require(after == before, figure)
    return figure
