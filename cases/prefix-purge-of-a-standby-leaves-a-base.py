"""Ada's form is moved from `inbox/form` to `ada/form`, and Bob's, from the same template, takes its old name. Ada's
account is deleted. A standby gets a backup after each step. After `purge --prefix ada/` at both sites, no file may have
her data. With `large` the forms have 17 MiB, hers is overwritten, and the second site is a mirror's target. With
`control` Bob's form is unlike hers. It takes about 10 s.
"""

import os
import sys

from lib.harness import MIB, check, judge
from lib.two_sites import Site

SECRET = os.urandom(32)


@check
def main():
    east, west, chain = Site(), Site(), []
    is_large = "large" in sys.argv

    def copy():
        if is_large:
            return east.must("mirror", "", "--to", west.url, "--once")
        since = ["--since", chain[-1]] if chain else []
        chain.append(east.dir / f"{len(chain)}.tar")
        east.must("backup", "", chain[-1], *since)
        return west.must("restore", "--standby", chain[-1])

    template = os.urandom(17 * MIB if is_large else 50_000)
    east.put("inbox/form", template + SECRET)
    copy()
    east.must("mv", "inbox/form", "ada/form")
    east.put("inbox/form", (os.urandom(50_000) if "control" in sys.argv else template) + os.urandom(32))
    copy()
    if is_large:
        east.put("ada/form", b"redacted")
    else:
        east.must("rm", "-r", "ada")
    copy()
    said = [site.must("purge", "--prefix", "ada/") for site in (east, west)][-1]
    left = [site.files_with(SECRET) for site in (east, west)]
    return judge(not any(left), f"her data is in {left[0]} at the source, and {left[1]} at the copy, after: {said}")
