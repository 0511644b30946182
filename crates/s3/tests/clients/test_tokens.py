"""Short-lived tokens, through boto3."""

import json
import os

import boto3
import pytest
from botocore.config import Config

from cluster import MIB, refused
from test_applications import post


def client(cluster, credentials, **config):
    session = boto3.Session(**{f"aws_{name}": text for name, text in credentials.items()}, region_name="us-east-1")
    return session.client("s3", endpoint_url=cluster.s3_url(1), verify=cluster.ca, config=Config(**config))


@pytest.fixture
def key(cluster):
    if not cluster.ca:
        pytest.skip("an open cluster makes no tokens")
    return json.loads(cluster.http("POST", "/v1/keys", json.dumps({"role": "owner"})).body)["token"]


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_token_signs_urls_and_forms_until_its_key_is_revoked(cluster, bucket, key, version):
    credentials = cluster.issue(key, [f"{bucket}/ada/"], ["read", "write"])["s3"]
    ada = client(cluster, credentials, signature_version=version)
    forms = [ada.generate_presigned_post(bucket, name) for name in ("ada/a", "bob/a")]
    assert [post(cluster, form, b"text").status for form in forms] == [204, 403]
    url = ada.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "ada/a"})
    assert cluster.fetch("GET", url).body == b"text"
    assert cluster.http("DELETE", f"/v1/keys/{key.split('.')[0]}").status == 204
    assert [cluster.fetch("GET", url).status, post(cluster, forms[0], b"late").status] == [403, 403]


def test_a_token_reaches_only_its_objects(cluster, s3, bucket, key, tmp_path):
    s3.put_object(Bucket=bucket, Key="bob/a", Body=b"private")
    credentials = cluster.issue(key, [f"{bucket}/ada/", f"{bucket}/team/"], ["read", "write"])["s3"]
    ada, wide = client(cluster, credentials), cluster.issue(key, [""], ["write"])["s3"]
    (tmp_path / "large").write_bytes(os.urandom(20 * MIB))
    ada.upload_file(tmp_path / "large", bucket, "team/large")
    assert ada.list_objects_v2(Bucket=bucket, Prefix="team/")["Contents"][0]["Size"] == 20 * MIB
    writer = client(cluster, wide)
    writer.put_object(Bucket=bucket, Key="ada/a")
    for call in [
        lambda: ada.get_object(Bucket=bucket, Key="bob/a"),
        lambda: ada.list_objects_v2(Bucket=bucket),
        lambda: ada.copy_object(Bucket=bucket, Key="ada/b", CopySource=f"{bucket}/bob/a"),
        lambda: writer.get_object(Bucket=bucket, Key="bob/a"),
        lambda: writer.rename_object(Bucket=bucket, Key="public/a", RenameSource="bob/a"),
        lambda: writer.create_bucket(Bucket=f"{bucket}-2"),
        lambda: writer.delete_bucket(Bucket=bucket),
        lambda: writer.delete_bucket_cors(Bucket=bucket),
        lambda: writer.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"}),
    ]:
        with refused("AccessDenied"):
            call()
    for other, code in [
        ({"session_token": None}, "InvalidAccessKeyId"),
        ({"session_token": wide["session_token"]}, "SignatureDoesNotMatch"),
        (wide | {"secret_access_key": credentials["secret_access_key"]}, "SignatureDoesNotMatch"),
    ]:
        with refused(code):
            client(cluster, credentials | other).put_object(Bucket=bucket, Key="ada/a")
