"""Forms, tags and public reads, as finished applications use them."""

import json
import os
import shutil
import time
from urllib.parse import parse_qs, urlsplit

import pytest
from urllib3 import encode_multipart_formdata

from cluster import BINARY, MIB, Cluster, refused


def post(cluster, form, data, name="report.pdf"):
    body, kind = encode_multipart_formdata([*form["fields"].items(), ("file", (name, data))])
    return cluster.fetch("POST", form["url"], body, {"Content-Type": kind})


def tags(s3, bucket, key, **more):
    return {tag["Key"]: tag["Value"] for tag in s3.get_object_tagging(Bucket=bucket, Key=key, **more)["TagSet"]}


def set_tags(s3, bucket, key, pairs, **more):
    tagging = {"TagSet": [{"Key": name, "Value": value} for name, value in pairs.items()]}
    return s3.put_object_tagging(Bucket=bucket, Key=key, Tagging=tagging, **more)


def opening(bucket, *resources, **more):
    arns = [f"arn:aws:s3:::{bucket}/{resource}" for resource in resources]
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": arns} | more
    return json.dumps({"Version": "2012-10-17", "Statement": [statement]})


@pytest.mark.parametrize("version", ["s3", "s3v4"])
@pytest.mark.parametrize("size", [0, 150_000, 20 * MIB])
def test_a_form_uploads_a_file_of_the_size_that_it_allows(cluster, s3, bucket, version, size):
    tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b c</Value></Tag></TagSet></Tagging>"
    fields = {"Content-Type": "application/pdf", "x-amz-meta-by": "ada", "acl": "private", "tagging": tagging}
    conditions = [*({name: text} for name, text in fields.items()), ["content-length-range", size, size]]
    signer = cluster.s3(signature_version=version)
    form, data = signer.generate_presigned_post(bucket, "in/${filename}", fields, conditions), os.urandom(size)
    assert b"EntityTooLarge" in post(cluster, form, data + b"!").body
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    answer, found = post(cluster, form, data, "née 1.pdf"), s3.get_object(Bucket=bucket, Key="in/née 1.pdf")
    assert (answer.status, answer.getheader("ETag")) == (204, found["ETag"])
    assert (found["ContentType"], found["Metadata"], found["Body"].read()) == ("application/pdf", {"by": "ada"}, data)
    assert tags(s3, bucket, "in/née 1.pdf") == {"a": "b c"}


def test_a_form_chooses_its_answer(cluster, s3, bucket):
    def send(name, text):
        return post(cluster, s3.generate_presigned_post(bucket, "a&b", {name: text}, [{name: text}]), b"text")

    created = send("success_action_status", "201")
    assert created.status == 201 and b"<Key>a&amp;b</Key>" in created.body
    moved = send("success_action_redirect", "https://app.example/done?step=2")
    query = parse_qs(urlsplit(moved.getheader("Location")).query)
    assert (moved.status, query["step"], query["key"]) == (303, ["2"], ["a&b"])


@pytest.mark.parametrize("size", [10, 20 * MIB])
@pytest.mark.parametrize("versioning", [None, "Enabled", "Suspended"])
def test_a_change_of_tags_changes_nothing_else(s3, bucket, size, versioning):
    def state():
        listed = s3.list_object_versions(Bucket=bucket)["Versions"]
        return listed, s3.head_object(Bucket=bucket, Key="a")["Metadata"]

    s3.put_object(Bucket=bucket, Key="a", Body=b"older")
    if versioning:
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": versioning})
    data = os.urandom(size)
    s3.put_object(Bucket=bucket, Key="a", Body=data, Metadata={"by": "ada"}, Tagging="first=1")
    before, awkward = state(), {"a b+c": "d=e&f%20", "文書": ""}
    time.sleep(1.1)
    set_tags(s3, bucket, "a", awkward)
    found = s3.get_object(Bucket=bucket, Key="a")
    assert (tags(s3, bucket, "a"), state(), found["TagCount"], found["Body"].read()) == (awkward, before, 2, data)
    s3.delete_object_tagging(Bucket=bucket, Key="a")
    assert (tags(s3, bucket, "a"), state()) == ({}, before)


def test_tags_go_with_copies_uploads_and_versions(s3, bucket):
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    first = s3.put_object(Bucket=bucket, Key="a", Tagging="n=0")["VersionId"]
    assert set_tags(s3, bucket, "a", {"n": "1"}, VersionId=first)["VersionId"] == first
    for more, expected in [
        ({}, {"n": "1"}),
        ({"MetadataDirective": "REPLACE"}, {"n": "1"}),
        ({"TaggingDirective": "REPLACE", "Tagging": "n=2"}, {"n": "2"}),
        ({"TaggingDirective": "REPLACE"}, {}),
    ]:
        s3.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/a", **more)
        assert tags(s3, bucket, "b") == expected
    upload = {"Bucket": bucket, "Key": "a"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, Tagging="n=3")["UploadId"]
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"text")["ETag"]}
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    with refused("NotImplemented"):
        set_tags(s3, bucket, "a", {"n": "4"}, VersionId=first)
    for bad in ({str(n): "" for n in range(11)}, {"k" * 129: ""}, {"k": "v" * 257}):
        with refused("InvalidTag"):
            set_tags(s3, bucket, "a", bad)
    assert (tags(s3, bucket, "a"), tags(s3, bucket, "a", VersionId=first)) == ({"n": "3"}, {"n": "1"})


def test_a_policy_opens_only_the_current_objects_that_it_names(cluster, s3, bucket):
    def status(path, method="GET", **headers):
        return cluster.fetch(method, f"{cluster.s3_url(2)}/{bucket}{path}", None, headers).status

    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    old = s3.put_object(Bucket=bucket, Key="pub/a", Body=b"old")["VersionId"]
    for key in ("pub/a", "logo", "logos", "private"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"<script>", ContentType="text/html")
    assert status("/pub/a") == 403
    for bad in (opening(bucket, "*", Action="s3:*"), opening("other", "*"), "{"):
        with refused("MalformedPolicy"):
            s3.put_bucket_policy(Bucket=bucket, Policy=bad)
    s3.put_bucket_policy(Bucket=bucket, Policy=opening(bucket, "pub/*", "logo"))
    assert s3.get_bucket_policy(Bucket=bucket)["Policy"] == opening(bucket, "pub/*", "logo")

    page = cluster.fetch("GET", f"{cluster.s3_url(2)}/{bucket}/pub/a?v=2", None, {"Sec-Fetch-Site": "cross-site"})
    assert (page.body, page.getheader("Content-Security-Policy")) == (b"<script>", "sandbox")
    assert [status("/logo", "HEAD"), status("/logo", Range="bytes=1-2"), status("/pub/none")] == [200, 206, 404]
    queries = [f"versionId={old}", "version%49d=null", "tagging", "attributes", "uploadId=1", "response-expires=0"]
    closed = ["/logos", "/private", "", "?prefix=pub/", "?versions", "?policy", *(f"/pub/a?{it}" for it in queries)]
    assert {path: status(path) for path in closed} == dict.fromkeys(closed, 403)
    assert [status("/pub/a", method) for method in ("PUT", "POST", "DELETE")] == [403] * 3

    s3.put_object(Bucket=bucket, Key="pub/b", ACL="public-read")
    with refused("NotImplemented"):
        s3.put_object(Bucket=bucket, Key="private", ACL="public-read")
    s3.delete_bucket_policy(Bucket=bucket)
    assert status("/pub/a") == 403
    with refused("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket=bucket)


def test_tags_and_policies_reach_a_mirror_and_a_restored_backup(tmp_path):
    def oncekv(site, *arguments):
        site.run(BINARY, *arguments, ONCEKV_ENDPOINT=f"http://127.0.0.1:{site.port}")

    def state(site):
        s3 = site.s3()
        listed = s3.list_object_versions(Bucket="docs")["Versions"]
        versions = [(it, tags(s3, "docs", it["Key"], VersionId=it["VersionId"])) for it in listed]
        return versions, site.fetch("GET", f"{site.s3_url()}/docs/a").status

    with (
        Cluster(tmp_path / "source", False) as source,
        Cluster(tmp_path / "target", False) as target,
        Cluster(tmp_path / "restored", False) as restored,
    ):
        s3, mirror = source.s3(), ["mirror", "docs/", "--to", f"http://127.0.0.1:{target.port}", "--once"]
        s3.create_bucket(Bucket="docs")
        s3.put_object(Bucket="docs", Key="null", Body=b"text")
        s3.put_bucket_versioning(Bucket="docs", VersioningConfiguration={"Status": "Enabled"})
        s3.put_bucket_policy(Bucket="docs", Policy=opening("docs", "*"))
        for key, size in [("a", 10), ("a", 50_000), ("large", 17 * MIB)]:
            s3.put_object(Bucket="docs", Key=key, Body=os.urandom(size), Tagging=f"size={size}")
        oncekv(source, *mirror)
        oncekv(source, "backup", "", tmp_path / "full")
        assert state(target) == state(source)

        for key in ("a", "large", "null"):
            set_tags(s3, "docs", key, {"changed": key})
        s3.put_object(Bucket="docs", Key="a", Body=b"newest")
        oncekv(source, "backup", "", tmp_path / "later", "--since", tmp_path / "full")
        oncekv(restored, "restore", tmp_path / "full", tmp_path / "later")
        assert state(restored) == state(source)
        s3.delete_bucket_policy(Bucket="docs")
        oncekv(source, *mirror)
        assert state(target) == state(source)
        with refused("InvalidBucketState"):
            set_tags(target.s3(), "docs", "a", {"at": "target"})
    shutil.rmtree(tmp_path)
