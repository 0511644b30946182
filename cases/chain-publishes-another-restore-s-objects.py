"""An operator restores private files into a bucket that follows a chain. The next increment has a policy for it. That
must not publish them. With `control` a client has put the file. It takes about 5 s.
"""

import json
import sys

from lib.harness import check, judge
from lib.two_sites import Site

ALLOW = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::docs/*"}


@check
def main():
    source, target = Site(), Site()
    source.s3_must("PUT", "/docs")
    source.put("staff/salaries", b"private")
    source.must("backup", "", "0.tar")
    source.must("backup", "staff/", "staff.tar")
    source.s3_must("PUT", "/docs?policy", json.dumps({"Version": "2012-10-17", "Statement": [ALLOW]}).encode())
    source.must("backup", "", "1.tar", "--since", "0.tar")
    target.must("restore", source.dir / "0.tar")
    if "control" in sys.argv:
        target.put("docs/salaries", b"private")
    else:
        target.must("restore", source.dir / "staff.tar", "--prefix", "staff/", "--into", "docs/")
    status, _ = target.tool("restore", source.dir / "1.tar", "--overwrite")
    answer = target.s3("GET", "/docs/salaries", is_signed=False)
    return judge(answer == 403, f"the restore exited {status}, and an unsigned GET gets {answer}")
