"""In a versioned bucket, a folder has 600 copies of one object that was stored in parts. That is within the limit of
1,000, so `mv -r` must move them all, at least when it is run again. `control` has no versioning. It takes under a
minute.
"""

import json
import struct
import sys

from lib.access import Secured
from lib.cluster import kv
from lib.harness import check, judge, require

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
COPIES = 600


@check
def main():
    cluster = Secured()
    cluster.must("PUT", "/docs")
    if "control" not in sys.argv:
        cluster.must("PUT", "/docs", "versioning=", VERSIONING)
    in_parts = struct.pack(">QQ", 3, 3) + b"a form"
    require(cluster.ask("PUT", kv("docs/form"), in_parts, {"Oncekv-Restore": "parts=2"}).status == 200, "no put")
    for number in range(COPIES):
        copy = json.dumps({"copy": "docs/form", "to": f"docs/old/{number:03}"})
        require(cluster.ask("POST", "/v1/batch", copy).status == 200, "a copy failed")

    for _ in range(2):
        status, said = cluster.tool("mv", "-r", "docs/old", "docs/new", "--token-file", "secrets/admin.key")
        if status == 0:
            break
    left = len(cluster.scan(prefix="docs/old/"))
    return judge(left == 0, f"{left} of {COPIES} keys have their old names: {said}")
