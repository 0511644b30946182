"""Amazon's SDK for JavaScript, with no settings but the endpoint and the credentials. `npm install` here brings it."""

from pathlib import Path


def test_uploads_downloads_and_presigned_urls(cluster, s3, bucket, files):
    trust = {"NODE_EXTRA_CA_CERTS": cluster.ca} if cluster.ca else {}
    cluster.run("node", Path(__file__).with_name("javascript.mjs"), cluster.s3_url(), bucket, files / "large", **trust)
    assert [found["Key"] for found in s3.list_objects_v2(Bucket=bucket)["Contents"]] == ["in parts"]
