"""Buckets and listings."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import refused


def test_a_deleted_bucket_is_gone_on_every_node(cluster, s3, bucket):
    assert bucket in [found["Name"] for found in s3.list_buckets()["Buckets"]]
    s3.put_object(Bucket=bucket, Key="a")
    with refused("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    s3.delete_object(Bucket=bucket, Key="a")
    cluster.s3(node=2).delete_bucket(Bucket=bucket)
    with refused("NoSuchBucket"):
        s3.put_object(Bucket=bucket, Key="a")


def test_a_slow_put_does_not_outlive_its_bucket(cluster, s3, bucket):
    def body():
        yield b"begun"
        cluster.s3(node=2).delete_bucket(Bucket=bucket)
        yield b"ended"

    url = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "a"})
    assert cluster.fetch("PUT", url, body(), {"Content-Length": "10"}).status == 404
    assert cluster.kv("GET", f"{bucket}/a").status == 404


@pytest.mark.parametrize("call", ["list_objects", "list_objects_v2", "list_object_versions"])
def test_a_listing_echoes_its_prefix(s3, bucket, call):
    assert getattr(s3, call)(Bucket=bucket, Prefix="a+b %41/")["Prefix"] == "a+b %41/"


def test_only_create_bucket_makes_a_bucket(cluster, s3):
    cluster.kv("PUT", "early/a", b"text")
    with refused("NoSuchBucket"):
        s3.get_object(Bucket="early", Key="a")
    s3.create_bucket(Bucket="early")
    assert s3.get_object(Bucket="early", Key="a")["Body"].read() == b"text"


@pytest.mark.parametrize("call", ["list_objects", "list_objects_v2", "list_object_versions"])
@pytest.mark.parametrize("page_size", [1, 2, 1000])
def test_pages_give_each_name_and_folder_once(s3, bucket, call, page_size):
    for name in ["d", "d/", "d/a", "d/a/1", "d/a/2", "d/a0", "d/b+/1", "d/c", "e/a"]:
        s3.put_object(Bucket=bucket, Key=name)
    query = {"Bucket": bucket, "Prefix": "d/", "Delimiter": "/", "PaginationConfig": {"PageSize": page_size}}
    listing = s3.get_paginator(call).paginate(**query).build_full_result()
    assert [found["Key"] for found in listing.get("Contents") or listing["Versions"]] == ["d/", "d/a", "d/a0", "d/c"]
    assert [found["Prefix"] for found in listing["CommonPrefixes"]] == ["d/a/", "d/b+/"]


def test_a_token_works_on_another_node_after_its_keys_are_gone(cluster, s3, bucket):
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda number: s3.put_object(Bucket=bucket, Key=f"{number:04}"), range(1002)))
    first = s3.list_objects_v2(Bucket=bucket)
    deleted = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": o["Key"]} for o in first["Contents"]]})
    assert (first["KeyCount"], len(deleted["Deleted"])) == (1000, 1000)
    second = cluster.s3(node=1).list_objects_v2(Bucket=bucket, ContinuationToken=first["NextContinuationToken"])
    assert ([found["Key"] for found in second["Contents"]], second["IsTruncated"]) == (["1000", "1001"], False)
