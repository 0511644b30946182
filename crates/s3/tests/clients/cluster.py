"""A real three-node cluster on loopback, and clients for it. ONCEKV names the binary; the default is the debug build."""

import http.client
import json
import os
import random
import socket
import ssl
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import quote, urlsplit

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

BINARY = os.environ.get("ONCEKV", Path(__file__).parents[4] / "target/debug/oncekv")
FIRST_PORT = int(os.environ.get("ONCEKV_TEST_PORT", "24000"))
MIB = 1 << 20
S3_OFFSET = 1000
DOMAIN = "s3.oncekv.test"


def free_port():
    """A first port such that all nine of the cluster's are free."""
    while True:
        first = FIRST_PORT + random.randrange(900)
        with ExitStack() as held:
            try:
                for port in (first + offset + node for offset in (0, 1000, 2000) for node in range(3)):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
                return first
            except OSError:
                continue


@contextmanager
def refused(code):
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code


class Cluster:
    def __init__(self, folder, secure, *settings):
        self.folder, self.port, self.scheme = folder, free_port(), "https" if secure else "http"
        self.ca = str(folder / "secrets/ca.crt") if secure else None
        if secure:
            names = f"127.0.0.1,localhost,{DOMAIN},*.{DOMAIN}"
            subprocess.run([BINARY, "secrets", folder / "secrets", names], check=True, capture_output=True)
        command = [BINARY, "dev", "--dir", folder, "--port", str(self.port), *(["--secure"] if secure else [])]
        command += [f"--set={setting}" for setting in ("storage.capacity=1GiB", f"s3.domain={DOMAIN}", *settings)]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def __enter__(self):
        assert self.process.stdout.readline().startswith("ready")
        self.token = (self.folder / "secrets/admin.key").read_text().strip() if self.ca else "oncekv.oncekv"
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def s3_url(self, node=0, host="127.0.0.1"):
        return f"{self.scheme}://{host}:{self.port + S3_OFFSET + node}"

    def s3(self, node=0, token=None, host="127.0.0.1", verify=True, **config):
        key_id, secret = (token or self.token).split(".")
        return boto3.Session(key_id, secret, region_name="us-east-1").client(
            "s3", endpoint_url=self.s3_url(node, host), verify=verify and self.ca, config=Config(**config)
        )

    def fetch(self, method, url, body=None, headers=None):
        """Sends the URL's path as it is, with no normalising."""
        parts = urlsplit(url)
        if self.ca:
            connection = http.client.HTTPSConnection(parts.netloc, context=ssl.create_default_context(cafile=self.ca))
        else:
            connection = http.client.HTTPConnection(parts.netloc)
        connection.request(method, url.split(parts.netloc, 1)[1], body, headers or {})
        response = connection.getresponse()
        response.body = response.read()
        connection.close()
        return response

    def http(self, method, path, body=None, headers=None):
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        return self.fetch(method, f"{self.scheme}://127.0.0.1:{self.port}{path}", body, headers)

    def kv(self, method, key, body=None, headers=None):
        return self.http(method, f"/v1/kv/{quote(key)}", body, headers)

    def issue(self, key, prefixes, actions):
        asked = json.dumps({"prefixes": prefixes, "actions": actions})
        return json.loads(self.http("POST", "/v1/tokens", asked, {"Authorization": f"Bearer {key}"}).body)

    def status(self):
        return json.loads(self.http("GET", "/v1/status").body)

    def run(self, *command, **environment):
        """Runs a client program that sees this cluster's credentials, and nothing of the user's."""
        key_id, secret = self.token.split(".")
        environment |= {"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": secret, "AWS_DEFAULT_REGION": "us-east-1"}
        environment |= {"PATH": os.environ["PATH"], "HOME": str(self.folder), "AWS_EC2_METADATA_DISABLED": "true"}
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
