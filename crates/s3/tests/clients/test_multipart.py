"""Multipart uploads."""

import base64
import hashlib
import io
import os
import zlib

import pytest

from cluster import MIB, refused


def begin(s3, bucket, key="a", **extra):
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key=key, **extra)["UploadId"]
    return {"Bucket": bucket, "Key": key, "UploadId": upload_id}


def send(s3, upload, *bodies):
    answers = [s3.upload_part(**upload, PartNumber=number, Body=body) for number, body in enumerate(bodies, 1)]
    return {"Parts": [{"PartNumber": number, "ETag": part["ETag"]} for number, part in enumerate(answers, 1)]}


@pytest.mark.parametrize("extra", [{}, {"ChecksumAlgorithm": "SHA256"}])
def test_managed_transfers(s3, bucket, extra):
    body, got = os.urandom(24 * MIB + 1), io.BytesIO()
    s3.upload_fileobj(io.BytesIO(body), bucket, "a", {"Metadata": {"owner": "ann"}, **extra})
    s3.copy({"Bucket": bucket, "Key": "a"}, bucket, "b")
    s3.download_fileobj(bucket, "b", got)
    assert got.getvalue() == body

    md5s = b"".join(hashlib.md5(body[at : at + 8 * MIB]).digest() for at in range(0, len(body), 8 * MIB))
    second = s3.get_object(Bucket=bucket, Key="a", PartNumber=2)
    assert (second["ETag"], second["Metadata"]) == (f'"{hashlib.md5(md5s).hexdigest()}-4"', {"owner": "ann"})
    assert second["Body"].read() == body[8 * MIB : 16 * MIB]


def test_a_refused_completion_can_be_corrected(s3, bucket):
    upload = begin(s3, bucket)
    first, second = send(s3, upload, b"one", b"two")["Parts"]
    for code, parts in [
        ("EntityTooSmall", [first, second]),
        ("InvalidPartOrder", [second, first]),
        ("InvalidPart", [first | {"ETag": second["ETag"]}]),
    ]:
        with refused(code):
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    s3.put_object(Bucket=bucket, Key="a")
    with refused("PreconditionFailed"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [second]}, IfNoneMatch="*")
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [second]})
    assert s3.get_object(Bucket=bucket, Key="a")["Body"].read() == b"two"


def test_uploads_and_parts_are_listed_until_aborted(cluster, s3, bucket):
    uploads = [begin(s3, bucket, key) for key in ("a", "a", "a.b", "d/a", "d/b", "e")]
    send(cluster.s3(node=2), uploads[0], b"1", b"22", b"333")

    def listed(call, **query):
        return s3.get_paginator(call).paginate(**query, PaginationConfig={"PageSize": 1}).build_full_result()

    assert [part["Size"] for part in listed("list_parts", **uploads[0])["Parts"]] == [1, 2, 3]
    listing = listed("list_multipart_uploads", Bucket=bucket, Delimiter="/")
    assert [upload["Key"] for upload in listing["Uploads"]] == ["a", "a", "a.b", "e"]
    assert listing["CommonPrefixes"] == [{"Prefix": "d/"}]
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0

    for upload in uploads:
        s3.abort_multipart_upload(**upload)
    with refused("NoSuchUpload"):
        send(s3, uploads[0], b"late")
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


def test_a_crc32_may_be_given_only_at_the_completion(cluster, bucket):
    s3 = cluster.s3(request_checksum_calculation="when_required")
    bodies = [os.urandom(5 << 20), b"tail"]
    upload = {"Bucket": bucket, "Key": "a", "UploadId": s3.create_multipart_upload(Bucket=bucket, Key="a")["UploadId"]}
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}
        for number, body in enumerate(bodies, 1)
    ]
    crc32 = base64.b64encode(zlib.crc32(b"".join(bodies)).to_bytes(4, "big")).decode()
    with refused("BadDigest"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, ChecksumCRC32="AAAAAA==")
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, ChecksumCRC32=crc32)
    assert s3.head_object(Bucket=bucket, Key="a", ChecksumMode="ENABLED")["ChecksumCRC32"] == crc32
