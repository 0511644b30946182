"""RenameObject, through boto3 as it comes."""

import io
import os
from urllib.parse import quote

from cluster import MIB, refused


def names(s3, bucket):
    return [it["Key"] for it in s3.list_objects_v2(Bucket=bucket)["Contents"]]


def test_a_renamed_object_keeps_its_bytes_etag_and_metadata(s3, bucket):
    etag = s3.put_object(Bucket=bucket, Key="née +1", Body=b"text", Metadata={"owner": "ann"})["ETag"]
    s3.rename_object(Bucket=bucket, Key="b", RenameSource=quote("née +1"), SourceIfMatch=etag)
    s3.rename_object(Bucket=bucket, Key="c", RenameSource=f"/{bucket}/b", DestinationIfNoneMatch="*")
    got = s3.get_object(Bucket=bucket, Key="c")
    assert (got["Body"].read(), got["ETag"], got["Metadata"]) == (b"text", etag, {"owner": "ann"})
    assert names(s3, bucket) == ["c"]


def test_a_refused_rename_changes_nothing(s3, bucket):
    for name in "ab":
        s3.put_object(Bucket=bucket, Key=name, Body=name)
    for code, options in [
        ("PreconditionFailed", {"DestinationIfNoneMatch": "*"}),
        ("PreconditionFailed", {"DestinationIfMatch": '"other"'}),
        ("PreconditionFailed", {"SourceIfMatch": '"other"'}),
        ("PreconditionFailed", {"SourceIfNoneMatch": "*"}),
        ("PreconditionFailed", {"SourceIfUnmodifiedSince": "2020-01-01"}),
        ("NotImplemented", {"SourceIfModifiedSince": "2040-01-01"}),
        ("NotImplemented", {"DestinationIfModifiedSince": "2040-01-01"}),
        ("NoSuchKey", {"RenameSource": "absent"}),
        ("InvalidRequest", {"RenameSource": "b"}),
        ("NoSuchBucket", {"Bucket": "absent"}),
    ]:
        with refused(code):
            s3.rename_object(**{"Bucket": bucket, "Key": "b", "RenameSource": "a"} | options)
    assert [s3.get_object(Bucket=bucket, Key=name)["Body"].read() for name in "ab"] == [b"a", b"b"]


def test_a_repeat_with_the_same_token_renames_nothing_more(cluster, s3, bucket):
    rename = {"Bucket": bucket, "Key": "b", "RenameSource": "a", "ClientToken": "once"}
    for node, body in [(1, b"first"), (2, b"second")]:
        s3.put_object(Bucket=bucket, Key="a", Body=body)
        cluster.s3(node=node).rename_object(**rename)
    with refused("IdempotencyParameterMismatch"):
        s3.rename_object(**rename, SourceIfMatch="*")
    assert [s3.get_object(Bucket=bucket, Key=name)["Body"].read() for name in "ab"] == [b"second", b"first"]


def test_an_object_in_parts_keeps_them(s3, bucket):
    value = os.urandom(20 * MIB)
    s3.upload_fileobj(io.BytesIO(value), bucket, "a")
    etag = s3.head_object(Bucket=bucket, Key="a")["ETag"]
    s3.rename_object(Bucket=bucket, Key="b", RenameSource="a")
    got = s3.get_object(Bucket=bucket, Key="b", PartNumber=3)
    assert (got["ETag"], got["PartsCount"]) == (etag, 3)
    assert got["Body"].read() == value[16 * MIB :]
