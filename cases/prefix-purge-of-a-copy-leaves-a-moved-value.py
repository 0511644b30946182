"""A file is moved from `inbox/` to `ada/`, and the account is deleted. A mirror follows each step. A paged listing of
`inbox/` from before the move is still open at the target, as it is for a minute after its reader has gone. After
`purge --prefix ada/` at both sites, no file may have the value. With `control` that listing is open at the source.
It takes about 15 s.
"""

import os
import sys

from lib.harness import check, judge
from lib.two_sites import Site

SECRET = os.urandom(32)


@check
def main():
    east, west = Site(), Site()
    mirror = ("mirror", "", "--to", west.url, "--once")
    east.put("inbox/a", b"a")
    east.put("inbox/passport", os.urandom(50_000) + SECRET + os.urandom(50_000))
    east.must(*mirror)
    reader = east if "control" in sys.argv else west
    cursor = reader.page(prefix="inbox/", limit=1)[1]["cursor"]
    east.must("mv", "inbox/passport", "ada/passport")
    east.must(*mirror)
    east.must("rm", "-r", "ada")
    east.must(*mirror)
    said = [site.must("purge", "--prefix", "ada/") for site in (east, west)][-1]
    left = east.files_with(SECRET) + west.files_with(SECRET)
    is_served = SECRET in reader.call("GET", f"/v1/scan?cursor={cursor}&values=true").body
    served = "serves" if is_served else "doesn't serve"
    return judge(not left, f"the value is in the files {left}, and the listing {served} it, after: {said}")
