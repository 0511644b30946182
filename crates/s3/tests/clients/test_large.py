"""Values over 16 MiB, through both APIs."""

import base64
import hashlib
import io
import json
import os
import zlib

import pytest

from cluster import MIB, refused

VALUE = os.urandom(20 * MIB + 7)


def test_one_s3_put_is_read_through_both_apis(cluster, s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="a", Body=VALUE, ContentType="video/mp4")["ETag"]
    got = cluster.s3(node=2).get_object(Bucket=bucket, Key="a")
    assert (got["ETag"], etag) == (f'"{hashlib.md5(VALUE).hexdigest()}"',) * 2
    assert got["Body"].read() == VALUE
    part = s3.get_object(Bucket=bucket, Key="a", Range=f"bytes={MIB - 5}-{MIB + 4}")
    assert part["Body"].read() == VALUE[MIB - 5 : MIB + 5]
    assert [found["Size"] for found in s3.list_objects_v2(Bucket=bucket)["Contents"]] == [len(VALUE)]

    whole, head = cluster.kv("GET", f"{bucket}/a"), cluster.kv("HEAD", f"{bucket}/a")
    assert whole.body == VALUE
    assert (head.getheader("Content-Length"), head.getheader("Content-Type")) == (str(len(VALUE)), "video/mp4")
    assert "oncekv-pieces" not in head.getheader("Oncekv-Attributes")
    tail = cluster.kv("GET", f"{bucket}/a", headers={"Range": "bytes=-10"})
    assert (tail.status, tail.body) == (206, VALUE[-10:])


def test_a_scan_gives_the_true_size_and_streams_the_value(cluster, bucket):
    values = {f"{bucket}/a": b"before", f"{bucket}/b": VALUE, f"{bucket}/c": b"after"}
    for key, value in values.items():
        # An iterator is sent with no length.
        assert cluster.kv("PUT", key, iter([value])).status == 200
    stream = io.BytesIO(cluster.http("GET", f"/v1/scan?prefix={bucket}/&values=true&attributes=true").body)
    for key, value in values.items():
        record = json.loads(stream.readline())
        assert (record["key"], record["size"], record["attributes"]) == (key, len(value), {})
        assert stream.read(len(value) + 1) == value + b"\n"
    end = json.loads(stream.read())
    assert end == {"done": True, "count": 3, "point": end["point"]}
    assert b"large" not in cluster.http("GET", "/v1/scan?prefix=&delimiter=/").body


def test_an_http_put_keeps_its_conditions_digests_and_idempotency_key(cluster, bucket):
    def put(value=VALUE, **headers):
        return cluster.kv("PUT", f"{bucket}/a", value, {name.replace("_", "-"): it for name, it in headers.items()})

    md5 = base64.b64encode(hashlib.md5(VALUE).digest())
    first = put(If_None_Match="*", Idempotency_Key="once", Content_MD5=md5).getheader("ETag")
    assert put(If_None_Match="*", Idempotency_Key="once").getheader("ETag") == first
    assert put(VALUE[1:], Idempotency_Key="once").status == 422
    assert put(VALUE[1:], If_None_Match="*").status == 412
    assert put(VALUE[1:], Content_MD5=md5).status == 400
    assert put(b"", Oncekv_Attributes="oncekv-pieces=1-1-1").status == 400
    assert put(None, Content_Length=str(5 * 1024 * MIB + 1)).status == 413
    assert cluster.kv("GET", f"{bucket}/a").body == VALUE
    assert put(b"small", If_Match=first).status == 200
    assert cluster.kv("GET", f"{bucket}/a").body == b"small"


def test_a_copy_outlives_its_source_and_new_metadata_keeps_the_bytes(s3, bucket):
    s3.upload_fileobj(io.BytesIO(VALUE), bucket, "a")
    etag = s3.head_object(Bucket=bucket, Key="a")["ETag"]
    s3.copy_object(Bucket=bucket, Key="a", CopySource=f"{bucket}/a", MetadataDirective="REPLACE", Metadata={"n": "1"})
    last = s3.get_object(Bucket=bucket, Key="a", PartNumber=3)
    assert (last["ETag"], last["Metadata"], last["PartsCount"]) == (etag, {"n": "1"}, 3)
    assert last["Body"].read() == VALUE[16 * MIB :]

    s3.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a")
    s3.delete_object(Bucket=bucket, Key="a")
    assert s3.get_object(Bucket=bucket, Key="b")["Body"].read() == VALUE


@pytest.mark.parametrize("cut", [[6 * MIB, 15 * MIB], [20 * MIB]])
def test_a_checksum_of_the_whole_is_made_from_those_of_the_parts(s3, bucket, cut):
    where, kind = {"Bucket": bucket, "Key": "a"}, {"ChecksumAlgorithm": "CRC32", "ChecksumType": "FULL_OBJECT"}
    where["UploadId"] = s3.create_multipart_upload(**where, **kind)["UploadId"]
    parts = []
    for number, (start, end) in enumerate(zip([0, *cut], [*cut, None], strict=True), 1):
        etag = s3.upload_part(**where, PartNumber=number, Body=VALUE[start:end])["ETag"]
        parts.append({"PartNumber": number, "ETag": etag})
    with refused("BadDigest"):
        s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts}, ChecksumCRC32="AAAAAA==")
    crc32 = base64.b64encode(zlib.crc32(VALUE).to_bytes(4)).decode()
    s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts}, ChecksumCRC32=crc32)
    got = s3.get_object(Bucket=bucket, Key="a")
    assert (got["ChecksumCRC32"], got["Body"].read() == VALUE) == (crc32, True)
