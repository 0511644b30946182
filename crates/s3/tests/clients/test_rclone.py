"""rclone, with no settings but the endpoint and the credentials."""

import os

import pytest

from cluster import contents


@pytest.fixture
def rclone(cluster):
    def run(*arguments):
        remote = ["--s3-provider=Other", "--s3-env-auth", "--s3-endpoint", cluster.s3_url()]
        trust = ["--ca-cert", cluster.ca] if cluster.ca else []
        return cluster.run("rclone", *remote, *trust, "--retries=1", *arguments)

    return run


def test_a_sync_by_checksum_finds_an_edit_through_http_that_kept_the_size(cluster, rclone, bucket, tmp_path):
    for text in b"first", b"later":
        assert cluster.kv("PUT", f"{bucket}/draft", text).status == 200
        rclone("sync", "--checksum", f":s3:{bucket}", tmp_path)
        assert (tmp_path / "draft").read_bytes() == text


def test_sync_then_check(rclone, bucket, files):
    rclone("sync", "--s3-upload-cutoff=10M", files, f":s3:{bucket}")
    rclone("check", files, f":s3:{bucket}")

    (files / "x/y/z").unlink()
    (files / "empty").write_text("no longer")
    os.utime(files / "large", (1e9, 1e9))
    rclone("sync", files, f":s3:{bucket}")
    rclone("check", "--download", files, f":s3:{bucket}")
    rclone("sync", f":s3:{bucket}", files.with_name("down"))
    assert contents(files.with_name("down")) == contents(files)
    assert (files.with_name("down") / "large").stat().st_mtime == 1e9
    rclone("purge", f":s3:{bucket}")
