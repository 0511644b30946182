"""A key for one folder puts a value with 8,000 bytes in `x-amz-meta-mtime`, and then gives it 6,400 bytes of tags. The
tags must be refused, or else a backup of the whole cluster must restore. `control` names that attribute
`x-amz-meta-note`. It takes seconds.
"""

import sys

from lib.access import Secured
from lib.cluster import kv
from lib.harness import check, judge, require

TAG = "<Tag><Key>{}" + "k" * 127 + "</Key><Value>" + "é" * 256 + "</Value></Tag>"
TAGS = f"<Tagging><TagSet>{''.join(map(TAG.format, range(10)))}</TagSet></Tagging>".encode()


@check
def main():
    source, target = Secured(), Secured()
    source.must("PUT", "/docs")
    source.must("PUT", "/docs/bob/plan", body=b"a plan")

    admin = source.token
    source.token = source.make("/v1/keys", name="ada", role="read-write", prefix="docs/ada/")["token"]
    name = "x-amz-meta-note" if "control" in sys.argv else "x-amz-meta-mtime"
    put = source.ask("PUT", kv("docs/ada/note"), b"a note", {"Oncekv-Attributes": f"{name}={'1' * 8000}"})
    require(put.status == 200, f"the put got {put.status}")
    tagged = source.s3("PUT", "/docs/ada/note", "tagging=", TAGS).status
    source.token = admin

    archive = source.dir / "all.tar"
    status, said = source.tool("backup", "", archive, "--token-file", "secrets/admin.key")
    require(status == 0, f"the backup failed: {said}")
    options = ["--partial", "--access-keys", "skip", "--token-file", "secrets/admin.key"]
    status, said = target.tool("restore", archive, *options)
    found = target.ask("GET", kv("docs/bob/plan")).status
    return judge(found == 200, f"the tags got {tagged}, and Bob's plan {found} after the restore: {said}")
