"""Two sites have once been switched and switched back. All keys are deleted by mistake, and the mirror copies that. The
operator promotes the target, and restores a backup there. The old mirror's machine then reboots, and starts it again.
It must refuse, and leave the site in use alone. `control` has had no switches. It takes about 10 s.
"""

import sys

from lib.cluster import kv
from lib.harness import check, judge
from lib.two_sites import Site


@check
def main():
    east, west = Site(), Site()
    east.put("docs/plan", b"a plan")
    east.must("mirror", "", "--to", west.url, "--once")
    if "control" not in sys.argv:
        east.must("mirror", "", "--to", west.url, "--switch")
        west.must("mirror", "", "--to", east.url, "--switch")
    east.must("backup", "", "monday.tar")
    east.must("rm", "--all")
    east.must("mirror", "", "--to", west.url, "--once")

    west.must("mirror", "", "--to", west.url, "--promote")
    west.must("restore", east.dir / "monday.tar")
    west.put("docs/new", b"written after the restore")
    _, said = east.tool("mirror", "", "--to", west.url, timeout=5)
    keys, status = [record["key"] for record in west.scan()], west.ask("PUT", kv("docs/later"), b"x").status
    return judge(status == 200, f"the site in use has {keys}, and a put there gets {status}. The mirror: {said}")
