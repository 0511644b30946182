"""In a versioned bucket, the answer to a copy names the version that it has made, as on Amazon (versions.md, s3.md).
boto3 copies an object of 100 MiB while all nodes run for only a small part of the time, so that this takes over 9.5 s,
as a copy of a few GiB does anywhere. With `control` the nodes run at full speed. Takes 40 s.
"""

import os
import sys
import threading
import time

from lib import s3
from lib.cluster import Cluster
from lib.harness import MIB, check, require


@check
def main():
    cluster = Cluster({"log.audit": "off"})
    client = s3.client(cluster, read_timeout=60)
    client.create_bucket(Bucket="docs")
    client.put_bucket_versioning(Bucket="docs", VersioningConfiguration={"Status": "Enabled"})
    client.put_object(Bucket="docs", Key="film", Body=os.urandom(100 * MIB))

    def slow_down():
        while time.monotonic() < began + 12:
            [cluster.pause(node) for node in cluster.nodes], time.sleep(0.2)
            [cluster.resume(node) for node in cluster.nodes], time.sleep(0.003)

    began = time.monotonic()
    if "control" not in sys.argv:
        threading.Thread(target=slow_down).start()
    answer = client.copy_object(Bucket="docs", Key="copy", CopySource="docs/film")
    took, stored = time.monotonic() - began, client.head_object(Bucket="docs", Key="copy")["VersionId"]
    require(
        answer.get("VersionId") == stored,
        f"a copy that took {took:.0f} s made the version {stored}, and its answer names {answer.get('VersionId')}",
    )
    return f"a copy that took {took:.0f} s named its version"
