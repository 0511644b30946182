"""rclone uploads a draft, `CopyObject` publishes it, and a plain `rclone sync` copies the published folder to a disk. A
`PATCH` then changes one digit of the draft, and it is published again. A second sync must bring the new bytes, or fail.
Nothing fails. With `control` the new text is put whole. It needs rclone, and takes about 10 s.
"""

import os
import subprocess
import sys
import time

from lib import s3
from lib.cluster import Cluster, kv
from lib.field import environment
from lib.harness import check, require


@check
def main():
    cluster, path = Cluster(), kv("docs/drafts/offer.txt")
    client = s3.client(cluster)
    client.create_bucket(Bucket="docs")
    env = environment(cluster)
    env |= {
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_S3_PROVIDER": "Other",
        "RCLONE_S3_ENV_AUTH": "true",
        "RCLONE_S3_ENDPOINT": env["AWS_ENDPOINT_URL"],
    }
    sync = lambda *words: subprocess.run(["rclone", "sync", *words], env=env, timeout=120).returncode
    publish = lambda: client.copy_object(Bucket="docs", Key="public/offer.txt", CopySource="docs/drafts/offer.txt")
    (folder := cluster.dir / "folder").mkdir()
    (folder / "offer.txt").write_text("price: 100")
    require(
        sync(folder, ":s3:docs/drafts") == 0 and publish() and sync(":s3:docs/public", cluster.dir / "copy") == 0,
        "a first sync failed",
    )
    time.sleep(2)
    if "control" in sys.argv:
        saved = cluster.ask("PUT", path, b"price: 900")
    else:
        headers = {
            "Content-Type": "application/vnd.oncekv.edits",
            "If-Match": cluster.ask("HEAD", path).headers["etag"],
        }
        saved = cluster.ask("PATCH", path, b"7 1 1\n9", headers)
    require(
        saved.status == 200 and publish() and cluster.ask("GET", kv("docs/public/offer.txt")).body == b"price: 900",
        "the save failed",
    )
    code, text = sync(":s3:docs/public", cluster.dir / "copy"), (cluster.dir / "copy/offer.txt").read_text()
    figure = f"the store has 'price: 900', the second sync exited {code}, and the copy has {text!r}"
    require(code or text == "price: 900", figure)
    return figure
