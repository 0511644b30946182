"""The command of release 0.5.0 backs up a newer cluster. History is off for a while, so a key gets two null versions.
The source destroys the newer, and the standby must keep the older. `control` leaves history on. About 10 s.
"""

import sys

from lib.harness import check, released, require
from lib.sites import sites


@check
def main():
    (source, standby), key, files = sites(), "docs/plan", []
    keep_history = lambda: source.must("rule", "set", "docs/", "--history")
    source.binary = released("0.5.0")

    def copy():
        files.append(source.dir / f"{len(files)}.tar")
        source.must("backup", "", files[-1], *(("--since", files[-2]) if files[1:] else ()))
        standby.must("restore", files[-1])

    source.put(key, b"first"), copy(), keep_history(), source.put(key, b"second"), copy()
    if "control" not in sys.argv:
        source.ask("DELETE", "/v1/rules/docs/")
    third = source.put(key, b"third")
    keep_history(), source.put(key, b"fourth"), source.delete(key, third)
    copy(), source.put(key, b"last"), copy()
    figure = f"the source has {source.history(key)}, and the standby {standby.history(key)}"
    require(standby.history(key) == source.history(key), figure)
    return figure
