"""An unmodified boto3 that can reach nothing but the check's own cluster."""

import importlib.util
import os
import sys

from .harness import TEMP, run


def client(cluster, node=1, **config):
    cache = TEMP / "oncekv-bars-boto3"
    sys.path.append(str(cache))
    if not importlib.util.find_spec("boto3"):
        run(sys.executable, "-m", "pip", "install", "--quiet", "--upgrade", "--target", cache, "boto3", timeout=240)
        importlib.invalidate_caches()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_EC2_METADATA_DISABLED="true",
        AWS_CONFIG_FILE=os.devnull,
        AWS_SHARED_CREDENTIALS_FILE=os.devnull,
        BOTO_CONFIG=os.devnull,
    )
    import boto3
    import botocore.config

    config = {
        "s3": {"addressing_style": "path"},
        "signature_version": "s3v4",
        "proxies": {},
        "read_timeout": 15,
    } | config
    key, secret = (cluster.token or "oncekv.oncekv").split(".")  # dev's fixed pair
    return boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{cluster.port + 1000 + node - 1}",
        region_name="us-east-1",
        aws_access_key_id=key,
        aws_secret_access_key=secret,
        config=botocore.config.Config(**config),
    )


def status(call):
    """The HTTP status of a boto3 call, whether it raises or not."""
    from botocore.exceptions import ClientError

    try:
        return call()["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]
