"""The bucket in Host, as most SDKs send it."""

import socket

import pytest

from cluster import DOMAIN, refused


@pytest.fixture(autouse=True)
def every_name_is_loopback(monkeypatch):
    resolve = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest, **named: resolve("127.0.0.1", *rest, **named))


def by_name(cluster, name, style):
    # No certificate can cover the names under `localhost`, and ours doesn't cover a proxy's.
    return cluster.s3(host=name, verify=name == DOMAIN, s3={"addressing_style": style})


@pytest.mark.filterwarnings("ignore:Unverified HTTPS")
@pytest.mark.parametrize("domain", ["localhost", DOMAIN])
def test_a_name_that_begins_like_another_bucket_stays_in_its_own(cluster, s3, bucket, domain):
    virtual, photos = by_name(cluster, domain, "virtual"), f"photos-{bucket}"
    s3.put_object(Bucket=bucket, Key="plan", Body=b"kept")
    virtual.create_bucket(Bucket=photos)
    virtual.put_object(Bucket=photos, Key=f"{bucket}/plan", Body=b"photo")
    virtual.copy_object(Bucket=photos, Key="/copy", CopySource=f"{bucket}/plan")
    virtual.delete_object(Bucket=photos, Key=bucket)

    assert [found["Key"] for found in virtual.list_objects_v2(Bucket=photos)["Contents"]] == ["/copy", f"{bucket}/plan"]
    assert cluster.kv("GET", f"{photos}/{bucket}/plan").body == b"photo"
    assert by_name(cluster, domain, "path").get_object(Bucket=bucket, Key="plan")["Body"].read() == b"kept"
    assert photos in [found["Name"] for found in virtual.list_buckets()["Buckets"]]
    if not cluster.ca:
        url = virtual.generate_presigned_url("get_object", {"Bucket": photos, "Key": "/copy"})
        assert cluster.fetch("GET", url).body == b"kept"


@pytest.mark.filterwarnings("ignore:Unverified HTTPS")
def test_a_bucket_before_an_unknown_name_is_refused(cluster, s3, bucket):
    photos = f"photos-{bucket}"
    s3.create_bucket(Bucket=photos)
    virtual = by_name(cluster, "proxy.test", "virtual")
    with refused("InvalidRequest" if cluster.ca else "AccessDenied"):
        virtual.put_object(Bucket=photos, Key=f"{bucket}/plan")
    with refused("InvalidRequest" if cluster.ca else "AccessDenied"):
        virtual.delete_object(Bucket=photos, Key=bucket)
    asker = by_name(cluster, "proxy.test", "path") if cluster.ca else s3
    assert asker.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
