"""The AWS CLI, with no settings but the endpoint and the credentials."""

from cluster import contents


def test_sync_up_copy_and_sync_down(cluster, bucket, files):
    def aws(*arguments):
        trust = ["--ca-bundle", cluster.ca] if cluster.ca else []
        return cluster.run("aws", "--endpoint-url", cluster.s3_url(), *trust, "s3", *arguments)

    aws("sync", files, f"s3://{bucket}/first")
    aws("mv", "--recursive", f"s3://{bucket}/first", f"s3://{bucket}/second")
    assert aws("ls", f"s3://{bucket}").split() == ["PRE", "second/"]
    aws("sync", f"s3://{bucket}/second", files.with_name("down"))
    assert contents(files.with_name("down")) == contents(files)
    aws("rb", "--force", f"s3://{bucket}")
    assert bucket not in aws("ls")
