"""Objects, through boto3 as it comes."""

import hashlib
import json
import os
import re
import time
from datetime import UTC, datetime

import pytest

from cluster import MIB, refused

DESCRIPTION = {
    "CacheControl": "max-age=60",
    "ContentDisposition": 'attachment; filename="a.txt"',
    "ContentEncoding": "gzip",
    "ContentLanguage": "en",
    "ContentType": "text/plain",
    "Expires": datetime(2040, 1, 1, tzinfo=UTC),
    "Metadata": {"owner": "ann", "empty": ""},
}


@pytest.mark.parametrize("size", [0, 1, 150_000, 16 * MIB])
def test_an_object_comes_back_from_any_node_with_its_md5(cluster, s3, bucket, size):
    body = os.urandom(size)
    etag = s3.put_object(Bucket=bucket, Key="a", Body=body)["ETag"]
    got = cluster.s3(node=2).get_object(Bucket=bucket, Key="a")
    assert got["Body"].read() == body
    assert got["ETag"] == etag == f'"{hashlib.md5(body).hexdigest()}"'
    assert "ContentEncoding" not in got


def test_limits(cluster, s3, bucket):
    def announce(request, **_):
        name = "X-Amz-Decoded-Content-Length" if cluster.ca else "Content-Length"
        del request.headers[name]
        request.headers[name] = str(5 * 1024 * MIB + 1)

    announcer = cluster.s3()
    announcer.meta.events.register("before-sign", announce)
    with refused("EntityTooLarge"):
        announcer.put_object(Bucket=bucket, Key="a", Body=b"text")
    with refused("KeyTooLongError"):
        s3.put_object(Bucket=bucket, Key="k" * (1024 - len(bucket)))
    with refused("MetadataTooLarge"):
        s3.put_object(Bucket=bucket, Key="a", Metadata={"long": "x" * 8000})
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_awkward_names_are_the_same_in_both_apis(cluster, s3, bucket):
    room = 1024 - len(bucket) - 1
    longest = "é" * (room // 2) + "x" * (room % 2)
    names = ["a", "a/", "a/b", "a//b", "/a", "..", "../b", "+", " ", "%2F", "<&>?#", "\x01\t\r\n\x7f", longest]
    for name in names:
        s3.put_object(Bucket=bucket, Key=name, Body=name.encode())
        assert cluster.kv("GET", f"{bucket}/{name}").body == name.encode()
        cluster.kv("PUT", f"{bucket}/{name}", name.encode() * 2)
        assert s3.get_object(Bucket=bucket, Key=name)["Body"].read() == name.encode() * 2

    names.sort(key=str.encode)
    for call in (s3.list_objects, s3.list_objects_v2):
        assert [found["Key"] for found in call(Bucket=bucket)["Contents"]] == names
    lines = cluster.http("GET", f"/v1/scan?prefix={bucket}/").body.splitlines()
    assert [json.loads(line)["key"] for line in lines[:-1]] == [f"{bucket}/{name}" for name in names]
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": name} for name in names], "Quiet": True})
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_a_value_from_the_http_api_has_an_etag_that_is_no_md5(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="a", Body=b"old", ContentType="image/png")
    assert cluster.kv("HEAD", f"{bucket}/a").getheader("Content-Type") == "image/png"
    cluster.kv("PUT", f"{bucket}/a", b"new", {"Content-Type": "text/csv"})
    head = s3.head_object(Bucket=bucket, Key="a")
    assert head["ContentType"] == "text/csv"
    assert not re.fullmatch('"[0-9a-f]{32}"', head["ETag"])
    s3.put_object(Bucket=bucket, Key="a", IfMatch=head["ETag"])


def test_metadata_is_kept_copied_and_replaced(s3, bucket):
    s3.put_object(Bucket=bucket, Key="a", Body=b"text", **DESCRIPTION)
    s3.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a")
    for got in (s3.head_object(Bucket=bucket, Key="a"), s3.get_object(Bucket=bucket, Key="b")):
        assert {name: got[name] for name in DESCRIPTION} == DESCRIPTION

    s3.copy_object(Bucket=bucket, Key="a", CopySource=f"{bucket}/a", MetadataDirective="REPLACE", Metadata={"n": "1"})
    got = s3.get_object(Bucket=bucket, Key="a", ResponseContentType="text/x-other")
    assert (got["Metadata"], got["ContentType"], got["Body"].read()) == ({"n": "1"}, "text/x-other", b"text")


def test_ranges(s3, bucket):
    s3.put_object(Bucket=bucket, Key="a", Body=b"0123456789")
    for asked, body, given in [("2-4", b"234", "2-4"), ("-3", b"789", "7-9"), ("8-99", b"89", "8-9")]:
        got = s3.get_object(Bucket=bucket, Key="a", Range=f"bytes={asked}")
        assert (got["Body"].read(), got["ContentRange"]) == (body, f"bytes {given}/10")
    with refused("InvalidRange"):
        s3.get_object(Bucket=bucket, Key="a", Range="bytes=10-")


def test_conditions(s3, bucket):
    a = {"Bucket": bucket, "Key": "a"}
    for call in (s3.put_object, s3.delete_object):
        with refused("NoSuchKey"):
            call(**a, IfMatch='"none"')
    first = s3.put_object(**a, Body=b"1", IfNoneMatch="*")["ETag"]
    time.sleep(1)  # A date that two objects share holds for neither.
    second = s3.put_object(**a, Body=b"2", IfMatch=first)["ETag"]
    for call in (s3.put_object, s3.get_object, s3.delete_object):
        with refused("PreconditionFailed"):
            call(**a, IfMatch=first)
    with refused("PreconditionFailed"):
        s3.put_object(**a, IfNoneMatch="*")
    with refused("PreconditionFailed"):
        s3.copy_object(Bucket=bucket, Key="b", CopySource=a, CopySourceIfMatch=first)
    for known in ({"IfNoneMatch": second}, {"IfModifiedSince": s3.head_object(**a)["LastModified"]}):
        with refused("304"):
            s3.get_object(**a, **known)
    s3.delete_object(**a, IfMatch=second)
    with refused("NoSuchKey"):
        s3.get_object(**a)


# The digests of "123456789", which each algorithm's definition gives as its check value.
@pytest.mark.parametrize(
    ("algorithm", "digest"),
    [
        ("CRC32", "y/Q5Jg=="),
        ("CRC32C", "4waSgw=="),
        ("CRC64NVME", "rosUhgp5mIg="),
        ("SHA1", "98O8HYCOBHMq32eZZczDTKeuNEE="),
        ("SHA256", "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="),
    ],
)
def test_checksums_are_verified_and_kept(s3, bucket, algorithm, digest):
    claim = {f"Checksum{algorithm}": digest}
    s3.put_object(Bucket=bucket, Key="a", Body=b"123456789", **claim)
    with refused("BadDigest"):
        s3.put_object(Bucket=bucket, Key="a", Body=b"123456780", **claim)
    assert claim.items() <= s3.head_object(Bucket=bucket, Key="a", ChecksumMode="ENABLED").items()


@pytest.mark.parametrize("signature", [None, "s3v4"])
def test_a_presigned_url_allows_what_was_signed_and_no_more(cluster, s3, bucket, signature):
    def presign(call, seconds=60, **extra):
        where = {"Bucket": bucket, "Key": "a b+é"}
        return cluster.s3(signature_version=signature).generate_presigned_url(call, where | extra, seconds)

    put, get = presign("put_object"), presign("get_object", ResponseContentDisposition="inline; filename=é")
    assert cluster.fetch("PUT", put, b"text", {"Content-Type": "text/plain"}).status == 200
    got = cluster.fetch("GET", get)
    assert (got.body, got.getheader("Content-Disposition").encode("latin1")) == (b"text", "inline; filename=é".encode())
    described = presign("put_object", ContentType="text/csv", Metadata={"owner": "ann"})
    assert (
        cluster.fetch("PUT", described, b"1,2", {"Content-Type": "text/csv", "x-amz-meta-owner": "ann"}).status == 200
    )
    assert s3.head_object(Bucket=bucket, Key="a b+é")["Metadata"] == {"owner": "ann"}

    for method, url, headers in [
        ("DELETE", get, {}),
        ("GET", get.replace("a%20b", "other"), {}),
        ("GET", get.replace("inline", "attachment"), {}),
        ("GET", presign("get_object", -10), {}),
        ("PUT", put, {"x-amz-copy-source": f"{bucket}/other"}),
        ("PUT", f"{put}&x-amz-copy-source={bucket}/other", {}),
        ("PUT", described, {"Content-Type": "text/html", "x-amz-meta-owner": "ann"}),
    ]:
        assert cluster.fetch(method, url, headers=headers).status == 403, (method, url)
    assert cluster.fetch("GET", presign("get_object", 8 * 24 * 3600)).status == 400

    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="a b+é")["UploadId"]
    assert cluster.fetch("PUT", presign("upload_part", UploadId=upload_id, PartNumber=1), b"part").status == 200
    paged = presign("list_parts", UploadId=upload_id, MaxParts=5, PartNumberMarker=0)
    assert cluster.fetch("GET", paged).status == 200


def test_download_headers_are_kept_as_they_were_sent(cluster, s3, bucket):
    sent = {"Content-Disposition": 'attachment; filename="résumé 文書.pdf"'.encode(), "Expires": b"0"}
    put, get = (s3.generate_presigned_url(f"{v}_object", {"Bucket": bucket, "Key": "a"}) for v in ("put", "get"))
    assert cluster.fetch("PUT", put, b"text", sent).status == 200
    assert {name: cluster.fetch("GET", get).getheader(name).encode("latin1") for name in sent} == sent
    s3.put_object(Bucket=bucket, Key="a", ContentDisposition="inline; filename=é")
    assert cluster.fetch("GET", get).getheader("Content-Disposition").encode("latin1") == "inline; filename=é".encode()


def test_a_signature_may_take_its_time_from_the_date_header(cluster, bucket):
    dated = cluster.s3()
    dated.meta.events.register("before-sign", lambda request, **_: request.headers.add_header("Date", "any"))
    assert dated.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_the_rest_is_not_implemented(s3, bucket):
    assert "Status" not in s3.get_bucket_versioning(Bucket=bucket)
    for extra in ({"ACL": "public-read"}, {"ServerSideEncryption": "aws:kms"}, {"StorageClass": "GLACIER"}):
        with refused("NotImplemented"):
            s3.put_object(Bucket=bucket, Key="a", **extra)
    with refused("NotImplemented"):
        s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": []})
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


def test_if_match_on_an_absent_object(s3, bucket):
    for call in (s3.get_object, s3.put_object, s3.delete_object):
        for tag in ('"tag"', "*"):
            with refused("NoSuchKey"):
                call(Bucket=bucket, Key="absent", IfMatch=tag)


def test_boto3_can_read_the_answers_for_a_name_that_xml_cannot_hold(s3, bucket):
    names = ["a\x01", "b\uffff", "plain"]
    ids = [s3.create_multipart_upload(Bucket=bucket, Key=name)["UploadId"] for name in names]
    listed = s3.list_multipart_uploads(Bucket=bucket)["Uploads"]
    assert [it.get("Key") for it in listed] == [None, None, "plain"]
    listed = s3.list_multipart_uploads(Bucket=bucket, EncodingType="url")["Uploads"]
    assert [it["Key"] for it in listed] == ["a%01", "b%EF%BF%BF", "plain"]
    for name, upload_id in zip(names, ids, strict=True):
        upload = {"Bucket": bucket, "Key": name, "UploadId": upload_id}
        etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
        assert len(s3.list_parts(**upload)["Parts"]) == 1
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    deleted = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": name} for name in names]})["Deleted"]
    assert [it.get("Key") for it in deleted] == [None, None, "plain"]
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
