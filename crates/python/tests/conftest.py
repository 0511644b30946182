import sys
import uuid
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[2] / "s3/tests/clients"))

from cluster import Cluster
from oncekv import Client


@pytest.fixture(scope="session")
def settings(tmp_path_factory):
    """Those of a client of a cluster with TLS and access keys."""
    with Cluster(tmp_path_factory.mktemp("secure"), secure=True) as cluster:
        yield {"endpoint": f"https://127.0.0.1:{cluster.port}", "token": f"{cluster.token}\n", "ca_file": cluster.ca}


@pytest.fixture(scope="module")
def open_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("open"), secure=False) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path):
    with Cluster(tmp_path, secure=False) as cluster:
        yield cluster


@pytest.fixture
def client(settings):
    return Client(**settings)


@pytest.fixture
def folder():
    return f"{uuid.uuid4()}/"
