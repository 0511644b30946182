"""rclone, with no settings but the endpoint and the credentials."""

import os

from cluster import contents


def test_sync_then_check(cluster, bucket, files):
    def rclone(*arguments):
        remote = ["--s3-provider=Other", "--s3-env-auth", "--s3-endpoint", cluster.s3_url()]
        trust = ["--ca-cert", cluster.ca] if cluster.ca else []
        return cluster.run("rclone", *remote, *trust, "--retries=1", *arguments)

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
