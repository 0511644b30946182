"""BK5, docs/backup.md: "S3's `versionId` find them by their old ids", and a standby destroys each restored version that
the last backup no longer has. A value from under no rule reaches the standby as a current one. It is then kept, and a
later unnamed version takes `null` from it. The standby must know it by the source's id. With `destroy`, the source
destroys it instead, and it must go at the standby. `control` makes the first backup only after the value was kept.
About 8 s.
"""

import sys

from lib import s3
from lib.harness import check, require
from lib.sites import sites


@check
def main():
    (source, standby), files, at = sites(), [], {"Bucket": "docs", "Key": "plan"}
    client, other = map(s3.client, (source, standby))
    put = lambda value: client.put_object(**at, Body=value)

    def copy():
        files.append(source.dir / f"{len(files)}.tar")
        (
            source.must("backup", "", files[-1], *(("--since", files[-2]) if files[1:] else ())),
            standby.must("restore", files[-1]),
        )

    client.create_bucket(Bucket="docs"), put(b"one"), "control" in sys.argv or copy()
    source.must("rule", "set", "docs/", "--history"), put(b"two"), copy()
    source.ask("DELETE", "/v1/rules/docs/"), put(b"three"), copy()
    client.put_bucket_versioning(Bucket="docs", VersioningConfiguration={"Status": "Suspended"}), put(b"four"), copy()
    ids = [[it["VersionId"] for it in one.list_object_versions(Bucket="docs")["Versions"]] for one in (client, other)]
    if "destroy" in sys.argv:
        client.delete_object(**at, VersionId=ids[0][-1]), copy(), copy()
        figure = f"the source has {source.history('docs/plan')}, and the standby {standby.history('docs/plan')}"
        require(standby.history("docs/plan") == source.history("docs/plan"), figure)
        return figure
    got = [s3.status(lambda: other.get_object(**at, VersionId=it)) for it in ids[0]]
    figure = f"the source's ids get {got} at the standby; the sites list {ids}"
    require(set(got) == {200}, figure)
    return figure
