"""A value is overwritten and brought back, by destroying the newer version. An application notes its `ETag`. Its tags
then change, and it is overwritten and brought back again. It must be found under each `ETag` that it has had.
`control` changes no tags. It takes seconds.
"""

import sys

from lib.access import Secured
from lib.cluster import kv
from lib.harness import check, judge, require

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>checked</Value></Tag></TagSet></Tagging>"
PLAN = kv("docs/plan")


def version(reply):
    require(reply.status == 200, f"a request got {reply.status}")
    return reply.headers["etag"].strip('"')


def overwrite_and_undo(cluster):
    newer = version(cluster.ask("PUT", PLAN, b"a mistake"))
    require(cluster.ask("DELETE", f"{PLAN}?version={newer}").status == 204, "the newer version stays")
    return version(cluster.ask("GET", PLAN))


@check
def main():
    cluster = Secured()
    cluster.must("PUT", "/docs")
    cluster.must("PUT", "/docs", "versioning=", VERSIONING)
    etags = [version(cluster.ask("PUT", PLAN, b"a plan")), overwrite_and_undo(cluster)]
    if "control" not in sys.argv:
        cluster.must("PUT", "/docs/plan", "tagging=", TAGS)
    etags += [version(cluster.ask("GET", PLAN)), overwrite_and_undo(cluster)]
    statuses = [cluster.ask("GET", f"{PLAN}?version={etag}").status for etag in etags]
    return judge(set(statuses) == {200}, f"gets by its ETags, oldest first, got {statuses}")
