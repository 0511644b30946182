"""Changes to buckets hold on every node on return (s3.md), and "a key is never deleted early" (versions.md).  A bucket
is emptied by a lifecycle with a past date, and deleted. Another client sees that it is gone, makes it again, and puts
objects. The new bucket has no lifecycle, so they must stay. That is done with up to 12 buckets. Nothing fails. With
`control` the second client waits for the deletion's answer. It needs boto3, and takes up to 40 s.
"""

import json
import sys
import threading

from lib import s3
from lib.cluster import Cluster
from lib.harness import check, require, wait_for

RULE = {"Status": "Enabled", "Filter": {}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}


@check
def main():
    cluster, stored = Cluster(), set()
    clients = {node: s3.client(cluster, node) for node in cluster.nodes}
    lost = lambda: stored - {it["key"] for it in cluster.scan(prefix="")}
    for turn in range(12):
        name = f"exports-{turn}"
        leader = json.loads(cluster.ask("GET", f"/v1/routes?prefix={name}/").body)["routes"][0]["leader"]
        client = next(it for node, it in clients.items() if not leader.endswith(f":{cluster.port + node - 1}"))
        client.create_bucket(Bucket=name)
        client.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [RULE]})
        (deletion := threading.Thread(target=lambda: client.delete_bucket(Bucket=name))).start()
        wait_for("the bucket is gone", lambda: s3.status(lambda: client.head_bucket(Bucket=name)) == 404, 30)
        deletion.join(None if "control" in sys.argv else 0.03)
        client.create_bucket(Bucket=name)
        for n in range(5):
            client.put_object(Bucket=name, Key=f"contract-{n}", Body=b"to be kept")
            stored.add(f"{name}/contract-{n}")
        deletion.join()
        if lost():
            break
    figure = f"after {turn + 1} buckets, {len(lost())} of {len(stored)} acknowledged objects are gone: {sorted(lost())}"
    require(not lost(), figure)
    return figure
