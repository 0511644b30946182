"""What the checks made from public reports share."""

import os
import subprocess


def code(call):
    """A boto3 call's error code, or "ok"."""
    from botocore.exceptions import ClientError

    try:
        return call() and "ok"
    except ClientError as error:
        return error.response["Error"]["Code"]


def environment(cluster, bucket_at=None):
    """For a command that can reach nothing but these clusters."""
    env = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("AWS_", "ONCEKV_")) and "proxy" not in name.lower()
    }
    return (
        env
        | {
            "ONCEKV_ENDPOINT": f"http://127.0.0.1:{cluster.port}",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{(bucket_at or cluster).port + 1000}",
            "AWS_ACCESS_KEY_ID": "oncekv",
            "AWS_SECRET_ACCESS_KEY": "oncekv",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        | ({"ONCEKV_TOKEN": cluster.token} if cluster.token else {})
    )


def attempt(cluster, *words, bucket_at=None):
    """A command that may fail: its status, and what it said."""
    done = subprocess.run(
        [str(word) for word in (cluster.binary, *words)],
        env=environment(cluster, bucket_at),
        cwd=cluster.dir,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        timeout=200,
        start_new_session=True,
    )
    return done.returncode, (done.stdout + done.stderr).decode(errors="replace").strip()
