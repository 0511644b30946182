"""s5cmd, with no settings but the endpoint and the credentials."""

from cluster import contents


def test_copy_up_move_and_copy_down(cluster, bucket, files):
    def s5cmd(*arguments):
        trust = {"AWS_CA_BUNDLE": cluster.ca} if cluster.ca else {}
        return cluster.run("s5cmd", "--endpoint-url", cluster.s3_url(), *arguments, **trust)

    (files / "my doc").write_text("with a space")
    (files / "my+doc").write_text("with a plus")
    s5cmd("cp", f"{files}/", f"s3://{bucket}/first/")
    s5cmd("mv", f"s3://{bucket}/first/*", f"s3://{bucket}/second/")
    assert s5cmd("ls", f"s3://{bucket}").split() == ["DIR", "second/"]
    s5cmd("sync", f"s3://{bucket}/second/*", f"{files.with_name('down')}/")
    assert contents(files.with_name("down")) == contents(files)
    s5cmd("rm", f"s3://{bucket}/*")
    s5cmd("rb", f"s3://{bucket}")
