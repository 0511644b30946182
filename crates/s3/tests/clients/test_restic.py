"""restic, with no settings but the endpoint and the credentials."""

from cluster import contents


def test_back_up_check_restore_and_prune(cluster, bucket, files):
    def restic(*arguments):
        trust = ["--cacert", cluster.ca] if cluster.ca else []
        return cluster.run("restic", "-r", f"s3:{cluster.s3_url()}/{bucket}", *trust, *arguments, RESTIC_PASSWORD="p")

    restic("init")
    restic("backup", files)
    (files / "empty").write_text("no longer")
    restic("backup", files)
    restic("forget", "--keep-last=1", "--prune")
    restic("check", "--read-data")
    restic("restore", "latest", "--target", files.with_name("down"))
    assert contents(files.with_name("down") / files.relative_to("/")) == contents(files)
