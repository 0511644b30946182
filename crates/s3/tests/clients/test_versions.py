"""Versioning and lifecycles, through boto3."""

import json

import pytest

from cluster import MIB, refused


def set_versioning(s3, bucket, status):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def read(s3, bucket, **arguments):
    return s3.get_object(Bucket=bucket, Key="a", **arguments)["Body"].read()


def test_a_deleted_object_comes_back_when_its_marker_is_deleted(cluster, s3, bucket):
    where = {"Bucket": bucket, "Key": "a"}
    assert "VersionId" not in s3.put_object(**where, Body=b"before")
    set_versioning(cluster.s3(node=2), bucket, "Enabled")
    upload = where | {"UploadId": s3.create_multipart_upload(**where)["UploadId"]}
    bodies = {1: b"x" * 5 * MIB, 2: b"y"}
    parts = [{"PartNumber": n, "ETag": s3.upload_part(**upload, PartNumber=n, Body=bodies[n])["ETag"]} for n in bodies]
    in_parts = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["VersionId"]
    marker = s3.delete_object(**where)
    assert marker["DeleteMarker"]
    with refused("NoSuchKey"):
        s3.get_object(**where)
    with refused("MethodNotAllowed"):
        s3.get_object(**where, VersionId=marker["VersionId"])
    with refused("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    assert read(s3, bucket, VersionId=in_parts, PartNumber=2) == b"y"
    about = s3.get_object_attributes(
        **where, VersionId=in_parts, ObjectAttributes=["ETag", "ObjectSize", "ObjectParts"]
    )
    assert about["ETag"].endswith("-2")
    assert (about["ObjectSize"], about["ObjectParts"]["TotalPartsCount"]) == (5 * MIB + 1, 2)

    assert s3.delete_object(**where, VersionId=marker["VersionId"])["DeleteMarker"]
    assert s3.head_object(**where)["VersionId"] == in_parts
    s3.copy_object(**where, CopySource=where | {"VersionId": "null"})
    s3.delete_object(**where, VersionId="null")
    assert read(s3, bucket) == b"before"
    with refused("NoSuchVersion"):
        s3.get_object(**where, VersionId="null")


@pytest.mark.parametrize("page_size", [1, 2, 1000])
@pytest.mark.parametrize("delimiter", ["", "\0"])
def test_a_key_is_listed_whole_though_another_goes_on_from_it_with_a_zero_byte(s3, bucket, page_size, delimiter):
    set_versioning(s3, bucket, "Enabled")
    for key in ["j", "j\0x", "k", "k\0x"] * 2:
        s3.put_object(Bucket=bucket, Key=key, Body=b"x")
        s3.delete_object(Bucket=bucket, Key=key)
    s3.put_object(Bucket=bucket, Key="k", Body=b"x")
    pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=page_size, Delimiter=delimiter)
    listed = [it for page in pages for it in page.get("Versions", []) + page.get("DeleteMarkers", [])]
    for key, count in [("j", 4), ("k", 5)]:
        assert sorted(it["IsLatest"] for it in listed if it["Key"] == key) == [False] * (count - 1) + [True]


def test_versions_after_a_key_include_those_of_keys_that_go_on_from_it_with_a_zero_byte(s3, bucket):
    set_versioning(s3, bucket, "Enabled")
    s3.put_object(Bucket=bucket, Key="k\0x", Body=b"x")
    assert "Versions" in s3.list_object_versions(Bucket=bucket, KeyMarker="k")


def test_a_suspended_bucket_replaces_only_the_null_version(s3, bucket):
    for status, body in [("Suspended", b"1"), ("Enabled", b"22"), ("Suspended", b"333"), ("Suspended", b"4444")]:
        set_versioning(s3, bucket, status)
        assert s3.get_bucket_versioning(Bucket=bucket)["Status"] == status
        assert ("VersionId" in s3.put_object(Bucket=bucket, Key="a", Body=body)) == (status == "Enabled")
    versions = s3.list_object_versions(Bucket=bucket)["Versions"]
    assert [(it["Size"], it["VersionId"] == "null", it["IsLatest"]) for it in versions] == [
        (4, True, True),
        (2, False, False),
    ]


def test_a_tool_that_deletes_each_page_empties_a_bucket_and_the_next_of_that_name_has_no_rules(s3, bucket):
    set_versioning(s3, bucket, "Enabled")
    made = {s3.put_object(Bucket=bucket, Key=key)["VersionId"]: key for key in "aaaaabccc"}
    made |= {s3.delete_object(Bucket=bucket, Key=key)["VersionId"]: key for key in "aaab"}
    latest = {key: version for version, key in made.items()}

    def pages():
        for page in s3.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=2):
            yield page.get("DeleteMarkers", []) + page.get("Versions", [])

    found = sorted((it["VersionId"], it["IsLatest"]) for page in pages() for it in page)
    assert found == sorted((version, latest[key] == version) for version, key in made.items())
    for page in pages():
        listed = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in page]
        assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": listed})
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    assert "Status" not in s3.get_bucket_versioning(Bucket=bucket)


def test_a_lifecycle_is_given_back_and_one_that_would_be_partly_ignored_is_refused(s3, bucket):
    def put(*rules):
        s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": rules})

    rule = {"ID": "logs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 30}}
    noncurrent = {"NoncurrentDays": 7, "NewerNoncurrentVersions": 3}
    rules = [rule, {"ID": "old", "Status": "Disabled", "Prefix": "", "NoncurrentVersionExpiration": noncurrent}]
    put(*rules)
    for code, change in [
        ("NotImplemented", {"Filter": {"Tag": {"Key": "a", "Value": "b"}}}),
        ("NotImplemented", {"Filter": {"And": {"Prefix": "a", "ObjectSizeLessThan": 5}}}),
        ("NotImplemented", {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}),
        ("InvalidArgument", {"Expiration": {"Days": 0}}),
    ]:
        with refused(code):
            put(rule | change)
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == rules
    s3.delete_bucket_lifecycle(Bucket=bucket)
    with refused("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=bucket)


def test_only_an_owner_destroys_a_version_through_either_api(cluster, s3, bucket):
    if not cluster.ca:
        pytest.skip("an open cluster has no roles")
    specs = [json.dumps({"role": role, "prefix": f"{bucket}/"}) for role in ("read-write", "owner")]
    tokens = [json.loads(cluster.http("POST", "/v1/keys", spec).body)["token"] for spec in specs]
    writer, owner = (cluster.s3(token=token) for token in tokens)
    writer.put_object(Bucket=bucket, Key="a")
    set_versioning(writer, bucket, "Enabled")
    first, second, last = (writer.put_object(Bucket=bucket, Key="a")["VersionId"] for _ in range(3))
    for harm in [
        lambda s3: s3.delete_object(Bucket=bucket, Key="a", VersionId=first),
        lambda s3: s3.delete_object(Bucket=bucket, Key="a", VersionId="null"),
        lambda s3: s3.delete_bucket_lifecycle(Bucket=bucket),
        lambda s3: set_versioning(s3, bucket, "Suspended"),
    ]:
        with refused("AccessDenied"):
            harm(writer)
        harm(owner)
    listed = {"Objects": [{"Key": "a", "VersionId": last}]}
    assert writer.delete_objects(Bucket=bucket, Delete=listed)["Errors"][0]["Code"] == "AccessDenied"
    for token, status in zip(tokens, (403, 204), strict=True):
        bearer = {"Authorization": f"Bearer {token}"}
        assert cluster.http("DELETE", f"/v1/kv/{bucket}/a?version={second}", None, bearer).status == status
        assert cluster.http("PUT", f"/v1/rules/{bucket}/", "{}", bearer).status == 403
    assert [it["VersionId"] for it in s3.list_object_versions(Bucket=bucket)["Versions"]] == [last]
