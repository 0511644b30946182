"""The first site has `rule set --all --for 2s`, which spares versioned buckets. The bucket `docs` is switched to a
second site and back, and its owner enables versioning meanwhile. It must then keep every version. `control` enables
versioning after the switch back. It takes about 20 s.
"""

import sys
import time

from lib.harness import check, judge
from lib.two_sites import VERSIONING, Site


@check
def main():
    east, west = Site(), Site()
    east.must("rule", "set", "--all", "--for", "2s")
    east.s3_must("PUT", "/docs")
    east.must("mirror", "docs/", "--to", west.url, "--once")
    east.must("mirror", "docs/", "--to", west.url, "--switch")
    if "control" not in sys.argv:
        west.s3_must("PUT", "/docs?versioning", VERSIONING)
    west.must("mirror", "docs/", "--to", east.url, "--switch")
    if "control" in sys.argv:
        east.s3_must("PUT", "/docs?versioning", VERSIONING)
    for draft in range(5):
        east.s3_must("PUT", "/docs/plan", b"draft %d" % draft)
    end = time.monotonic() + 15
    while (count := len(east.scan(prefix="docs/", versions="true"))) == 5 and time.monotonic() < end:
        time.sleep(0.5)
    return judge(count == 5, f"the versioned bucket has {count} of 5 versions. The rules: {east.must('rule', 'show')}")
