"""`PutObjectTagging` in a versioned bucket is sent twice with one idempotency key, as an SDK does after a lost answer.
The retry must get the first answer, which names the version that has the tags. `control` makes two separate calls. It
takes seconds.
"""

import sys

from lib.access import Secured
from lib.harness import check, judge

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>checked</Value></Tag></TagSet></Tagging>"


@check
def main():
    cluster = Secured()
    cluster.must("PUT", "/docs")
    cluster.must("PUT", "/docs", "versioning=", VERSIONING)
    version = cluster.must("PUT", "/docs/plan", body=b"a plan").headers["x-amz-version-id"]
    keys = ["one", "two" if "control" in sys.argv else "one"]
    answers = [cluster.must("PUT", "/docs/plan", "tagging=", TAGS, {"Idempotency-Key": key}) for key in keys]
    named = [answer.headers.get("x-amz-version-id") for answer in answers]
    return judge(named == [version, version], f"the answers named {named[0]} and {named[1]}")
