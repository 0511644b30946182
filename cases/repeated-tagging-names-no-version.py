"""In a versioned bucket, a `PutObjectTagging` is sent again with its `Idempotency-Key`, as after a lost answer. It must
get the first answer, which names the version that was tagged. With `control` the call is a `PutObject`. About 5 seconds.
"""

import sys

from lib.fleet import Fleet
from lib.harness import check, judge, require
from lib.signing import call_s3

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>checked</Value></Tag></TagSet></Tagging>"


@check
def main():
    cluster = Fleet(1)

    def put(path, body, headers=None):
        reply = call_s3(cluster, 1, "PUT", path, body, headers)
        require(reply.status == 200, f"{path} got {reply.status}")
        return reply.headers.get("x-amz-version-id")

    put("/documents", b""), put("/documents?versioning=", VERSIONING), put("/documents/plan", b"draft")
    path = "/documents/plan" if "control" in sys.argv else "/documents/plan?tagging="
    first, second = (put(path, TAGS, {"Idempotency-Key": "once"}) for _ in range(2))
    require(first, "the first answer names no version")
    return judge(first == second, f"the first answer names {first}, and its repeat {second}")
