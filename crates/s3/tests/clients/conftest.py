"""Each test runs twice: against an open cluster, and against one with TLS and credentials."""

import os
import shutil
import uuid

import pytest

from cluster import MIB, Cluster

for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(AWS_CONFIG_FILE=os.devnull, AWS_EC2_METADATA_DISABLED="true", no_proxy="*")


@pytest.fixture(scope="session", params=["open", "secure"])
def cluster(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    with Cluster(folder, request.param == "secure") as cluster:
        yield cluster
    shutil.rmtree(folder)


@pytest.fixture(scope="session")
def s3(cluster):
    return cluster.s3()


@pytest.fixture
def bucket(cluster):
    """Made on another node than the one that `s3` talks to."""
    name = f"test-{uuid.uuid4()}"
    cluster.s3(node=1).create_bucket(Bucket=name)
    return name


@pytest.fixture
def files(tmp_path):
    """A folder with awkward names, and a file large enough for clients to send in parts."""
    sizes = {"empty": 0, "a b+c%2F.txt": 10, "née/文書.bin": 150_000, "x/y/z": 1, "large": 20 * MIB}
    for name, size in sizes.items():
        path = tmp_path / "up" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(size))
    yield tmp_path / "up"
    shutil.rmtree(tmp_path)
