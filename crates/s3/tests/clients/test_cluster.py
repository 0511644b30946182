"""Tests that need a cluster of their own."""

import io
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from cluster import MIB, Cluster, refused


@pytest.fixture
def folder(tmp_path):
    yield tmp_path
    shutil.rmtree(tmp_path)


def wait_until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_keys_serve_both_apis_and_stay_out_of_the_logs(folder):
    with Cluster(folder, True, "log.level=trace") as cluster:
        cluster.s3().create_bucket(Bucket="docs")
        spec = json.dumps({"role": "read-write", "prefix": "docs/ann/"})
        made = json.loads(cluster.http("POST", "/v1/keys", spec, {"Content-Type": "application/json"}).body)
        ann, bearer = cluster.s3(2, made["token"], signature_version="s3v4"), f"Bearer {made['token']}"
        ann.put_object(Bucket="docs", Key="ann/a", Body=b"text")
        url = ann.generate_presigned_url("get_object", {"Bucket": "docs", "Key": "ann/a"})
        assert cluster.fetch("GET", url).body == b"text"
        assert cluster.kv("GET", "docs/ann/a", headers={"Authorization": bearer}).body == b"text"
        with refused("AccessDenied"):
            ann.put_object(Bucket="docs", Key="bob/a")
        with refused("InvalidAccessKeyId"):
            cluster.s3(token="oncekv.oncekv").list_buckets()

        cluster.http("DELETE", f"/v1/keys/{made['key']['id']}")
        wait_until(lambda: cluster.fetch("GET", url).status == 403)
        assert cluster.kv("GET", "docs/ann/a", headers={"Authorization": bearer}).status == 401
    logs = "".join(path.read_text() for path in folder.glob("n*.log"))
    assert made["key"]["id"] in logs
    for secret in (made["secret"], cluster.token.split(".")[1], url.split("X-Amz-Signature=")[1]):
        assert secret not in logs


def test_an_abandoned_upload_gives_its_space_back(folder):
    with Cluster(folder, False, "s3.upload_lifetime=10s") as cluster:
        s3 = cluster.s3()
        s3.create_bucket(Bucket="docs")
        upload_id = s3.create_multipart_upload(Bucket="docs", Key="a")["UploadId"]
        s3.upload_part(Bucket="docs", Key="a", UploadId=upload_id, PartNumber=1, Body=bytes(5 * MIB))
        assert any(node["live_bytes"] >= 5 * MIB for node in cluster.status()["nodes"])
        wait_until(lambda: "Uploads" not in s3.list_multipart_uploads(Bucket="docs"))
        wait_until(lambda: all(node["live_bytes"] < MIB for node in cluster.status()["nodes"]))


def test_a_crash_an_overwrite_and_a_delete_leave_no_piece(folder):
    with Cluster(folder, False, "range.max_size=8MiB") as cluster:
        value, s3 = os.urandom(20 * MIB), cluster.s3()
        s3.create_bucket(Bucket="docs")
        for key in ("kept", "replaced", "deleted"):
            s3.upload_fileobj(io.BytesIO(value), "docs", key)
        wait_until(lambda: cluster.status()["keys"] == 3)
        s3.put_object(Bucket="docs", Key="replaced", Body=b"small")
        s3.delete_object(Bucket="docs", Key="deleted")

        def body():
            yield bytes(40 * MIB)
            os.kill(int((folder / "n3.pid").read_text()), signal.SIGKILL)
            yield bytes(40 * MIB)

        with pytest.raises(ConnectionError):
            cluster.fetch("PUT", f"http://127.0.0.1:{cluster.port + 2}/v1/kv/docs/kept", body())
        wait_until(lambda: len(value) <= cluster.status()["live_bytes"] < len(value) + 1000)
        assert cluster.status()["keys"] == 2
        assert s3.get_object(Bucket="docs", Key="kept")["Body"].read() == value


def test_at_most_one_creator_wins_while_the_leader_dies(folder):
    with Cluster(folder, False) as cluster:
        cluster.s3().create_bucket(Bucket="docs")
        clients = [cluster.s3(node, retries={"total_max_attempts": 1}, max_pool_connections=50) for node in range(3)]
        for client in clients:
            client.head_bucket(Bucket="docs")
        (route,) = json.loads(cluster.http("GET", "/v1/routes?prefix=docs/").body)["routes"]
        victim = urlsplit(route["leader"]).port - cluster.port

        def create(key, writer):
            if (key, writer) == ("5", 10):
                os.kill(int((folder / f"n{victim + 1}.pid").read_text()), signal.SIGKILL)
            try:
                clients[writer % 3].put_object(Bucket="docs", Key=key, Body=bytes([writer]) * 8000, IfNoneMatch="*")
                return "won"
            except ClientError as error:
                return {412: "lost", 503: "lost", 504: "unknown"}[error.response["ResponseMetadata"]["HTTPStatusCode"]]
            except BotoCoreError:
                return "unknown"

        with ThreadPoolExecutor(50) as pool:
            races = {key: list(pool.map(create, [key] * 50, range(50))) for key in "0123456789"}
        survivor = cluster.s3((victim + 1) % 3)
        for key, outcomes in races.items():
            stored_by = survivor.get_object(Bucket="docs", Key=key)["Body"].read()[0]
            assert outcomes[stored_by] != "lost"
            assert [writer for writer, outcome in enumerate(outcomes) if outcome == "won"] in ([], [stored_by])
        assert "won" in races["9"]
