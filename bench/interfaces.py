#!/usr/bin/env python3
"""Times each feature through each interface, against nodes on this machine, and prints milliseconds.

It checks every answer. It needs botocore to sign S3 requests, and free space for five times --bytes.
"""

# mypy: disable-error-code="import-untyped"

import argparse
import base64
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

SIZES = {"8 KB": (8000, 201), "16 MiB": (16 << 20, 15)}
SMALL_BYTES = 100
S3_PORT_OFFSET = 1000
BUCKET = "timed"


def timed(name: str, work: Callable[[], Any], runs: int = 1) -> Any:
    """Prints the median time, and gives the last result."""
    seconds = []
    for _ in range(runs):
        began = time.perf_counter()
        result = work()
        seconds.append(time.perf_counter() - began)
    print(f"{name}: {statistics.median(seconds) * 1000:.2f}", flush=True)
    return result


class Nodes:
    """A `dev` cluster in the current folder, and the commands against it."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.scheme = "https" if options.tls else "http"
        self.flags = [f"--endpoint={self.scheme}://127.0.0.1:{options.port}"]
        self.flags += ["--ca=data/secrets/ca.crt", "--token-file=data/secrets/admin.key"] if options.tls else []

    @contextmanager
    def running(self, name: str, count: int = 3) -> Iterator[None]:
        words = [f"--nodes={count}", "--dir=data", f"--port={self.options.port}", "--set=storage.capacity=20GiB"]
        line = [self.options.binary, "dev", *words, *["--secure"] * self.options.tls]
        with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as dev:
            try:
                assert dev.stdout and timed(name, dev.stdout.readline).startswith("ready")
                yield
            finally:
                dev.terminate()
                timed("stop", dev.wait)

    def run(self, *words: str, keep: bool = True) -> bytes:
        out = subprocess.PIPE if keep else subprocess.DEVNULL
        line = [self.options.binary, *words, *self.flags]
        done = subprocess.run(line, stdout=out, stderr=subprocess.PIPE, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def json(self, *words: str) -> Any:
        return json.loads(self.run(*words, "--json").splitlines()[-1])

    def load(self, prefix: str, size_bytes: int, *shape: str) -> int:
        figures = self.json("bench", f"--load={size_bytes}", "--steady=0", f"--prefix={prefix}", "--keep", *shape)
        return int(figures["latency"]["put"]["ops"])


class Api:
    """One connection to the first node, for HTTP or for S3."""

    def __init__(self, nodes: Nodes, s3: bool) -> None:
        port, self.s3 = nodes.options.port + S3_PORT_OFFSET * s3, s3
        self.origin, self.token = f"{nodes.scheme}://127.0.0.1:{port}", "oncekv.oncekv"
        self.connection = http.client.HTTPConnection("127.0.0.1", port)
        self.etag = ""
        if nodes.options.tls:
            self.token = Path("data/secrets/admin.key").read_text().strip()
            trust = ssl.create_default_context(cafile="data/secrets/ca.crt")
            self.connection = http.client.HTTPSConnection("127.0.0.1", port, context=trust)

    def path(self, key: str) -> str:
        """That of a key in the bucket."""
        return f"{'' if self.s3 else '/v1/kv'}/{BUCKET}/{key}"

    def prepare(self, method: str, path: str, body: bytes = b"", **more: str) -> Callable[[], bytes]:
        """Signs a request now, so that this is not timed."""
        headers = {"Authorization": f"Bearer {self.token}"} | more
        if self.s3:
            request = AWSRequest(method, self.origin + path, more)
            request.context["client_config"] = Config(s3={"payload_signing_enabled": False})
            if method == "POST":
                request.headers["Content-MD5"] = base64.b64encode(hashlib.md5(body).digest()).decode()
            S3SigV4Auth(Credentials(*self.token.split(".")), "s3", "us-east-1").add_auth(request)
            headers = dict(request.headers)

        def send() -> bytes:
            self.connection.request(method, path, body, headers)
            answer = self.connection.getresponse()
            text = answer.read()
            assert answer.status < 300, text
            self.etag = answer.getheader("ETag", "")
            return text

        return send

    def ask(self, method: str, path: str, body: bytes = b"") -> bytes:
        return self.prepare(method, path, body)()


def limits(name: str, value: bytes, runs: int) -> None:
    """What the machine takes for a value: one synced write, and one trip over loopback."""

    def write() -> None:
        os.pwrite(file.fileno(), value, 0)
        os.fdatasync(file)

    def answer() -> None:
        while far.recv(1):
            far.sendall(value)

    with open("probe", "wb", buffering=0) as file:
        timed(f"limit, synced write, {name}", write, runs)
    with socket.create_server(("127.0.0.1", 0)) as server:
        near, far = socket.create_connection(server.getsockname()), server.accept()[0]
    with far, ThreadPoolExecutor() as pool, near:
        pool.submit(answer)
        timed(f"limit, loopback, {name}", lambda: (near.send(b"?"), near.recv(len(value), socket.MSG_WAITALL)), runs)


def lone_values(nodes: Nodes) -> None:
    timed("limit, --version", lambda: nodes.run("--version"), 21)
    for name, (size, runs) in SIZES.items():
        value = os.urandom(size)
        limits(name, value, runs)
        for label, api, path in (("HTTP", Api(nodes, False), "/v1/kv/lone"), ("S3", Api(nodes, True), f"/{BUCKET}/a")):
            timed(f"{label} put, {name}", api.prepare("PUT", path, value), runs)
            assert timed(f"{label} get, {name}", api.prepare("GET", path), runs) == value
        for kind in ("put", "get"):
            shape = [f"--size={size}", f"--load={size * 10}", "--workers=1", f"--mix={kind}=1", "--duration=1s"]
            print(f"client {kind}, {name}: {nodes.json('bench', *shape)['latency'][kind]['p50_ms']:.2f}")
        Path("value").write_bytes(value)
        timed(f"command put, {name}", lambda: nodes.run("put", "lone", "value"), 15)
        timed(f"command get, {name}", lambda: nodes.run("get", "lone", keep=False), 15)
        assert nodes.run("get", "lone") == value
    nodes.run("rm", "--all")


def documents(nodes: Nodes) -> None:
    keys = timed("documents, load", lambda: nodes.load("d/", nodes.options.bytes))

    def step(name: str, *words: str, count: str = "keys") -> None:
        assert timed(f"documents, {name}", lambda: nodes.json(*words))[count] == keys

    step("backup", "backup", "d/", "d.tar")
    direct = ["dd", "if=d.tar", "bs=4M", "status=none", "iflag=direct"]
    timed("limit, read the archive", lambda: subprocess.run([*direct, "of=/dev/null"], check=True))
    timed("limit, copy it", lambda: subprocess.run([*direct, "of=probe", "oflag=direct", "conv=fsync"], check=True))
    os.remove("probe")
    step("verify", "verify")
    step("rm -r", "rm", "-r", "d", count="deleted")
    step("restore", "restore", "d.tar")
    os.remove("d.tar")
    step("cp -r down", "cp", "-r", "kv:d", "files")
    nodes.run("rm", "-r", "d")
    step("cp -r up", "cp", "-r", "files", "kv:d")
    shutil.rmtree("files")


def s3_pages(api: Api, prefix: str) -> Iterator[list[bytes]]:
    token = ""
    while True:
        page = api.ask("GET", f"/{BUCKET}?list-type=2&prefix={quote(prefix, safe='')}{token}")
        yield re.findall(rb"<Key>[^<]*</Key>", page)
        if not (more := re.search(rb"<NextContinuationToken>([^<]*)", page)):
            return
        token = f"&continuation-token={more[1].decode()}"


def s3_delete(api: Api, prefix: str) -> int:
    count = 0
    for keys in s3_pages(api, prefix):
        body = b"<Delete>%b</Delete>" % b"".join(b"<Object>%b</Object>" % key for key in keys)
        count += api.ask("POST", f"/{BUCKET}?delete=", body).count(b"<Deleted>")
    return count


def many_keys(nodes: Nodes) -> int:
    folder, shape = f"{BUCKET}/many/", [f"--size={SMALL_BYTES}", "--workers=256"]
    keys: int = timed("keys, load", lambda: nodes.load(folder, nodes.options.keys * SMALL_BYTES, *shape))
    scan = Api(nodes, False).prepare("GET", f"/v1/scan?prefix={folder}")
    assert timed("keys, HTTP scan", scan, 3).count(b"\n") == keys + 1
    assert timed("keys, S3 list", lambda: sum(map(len, s3_pages(Api(nodes, True), "many/")))) == keys
    assert timed("keys, ls", lambda: nodes.run("ls", folder), 3).count(b"\n") == keys
    timed("keys, ls -d", lambda: nodes.run("ls", "-d", folder), 3)
    assert timed("keys, backup", lambda: nodes.json("backup", folder, "many.tar"))["keys"] == keys
    assert timed("keys, verify", lambda: nodes.json("verify", f"--prefix={folder}"))["keys"] == keys
    assert timed("keys, S3 delete", lambda: s3_delete(Api(nodes, True), "many/")) == keys
    assert timed("keys, restore", lambda: nodes.json("restore", "many.tar"))["keys"] == keys
    os.remove("many.tar")
    return keys


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", default="target/release/oncekv", type=os.path.abspath, help="the build to measure")
    parser.add_argument("--dir", default="/var/tmp", help="where the nodes' data goes")
    parser.add_argument("--port", type=int, default=7400, help="as for `oncekv dev`")
    parser.add_argument("--tls", action="store_true", help="with TLS and credentials")


@contextmanager
def in_scratch_folder(options: argparse.Namespace) -> Iterator[Nodes]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="oncekv-", dir=options.dir) as folder:
        os.chdir(folder)
        yield Nodes(options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_options(parser)
    parser.add_argument("--bytes", type=int, default=2 * 10**9, help="of documents")
    parser.add_argument("--keys", type=int, default=10**6, help="in the folder of small values")
    with in_scratch_folder(parser.parse_args()) as nodes:
        with nodes.running("first start"):
            Api(nodes, True).ask("PUT", f"/{BUCKET}")
            lone_values(nodes)
            keys = many_keys(nodes)
        with nodes.running("keys, restart"):
            assert timed("keys, rm -r", lambda: nodes.json("rm", "-r", BUCKET))["deleted"] == keys
            documents(nodes)
        with nodes.running("documents, restart with a new node", 4):
            assert timed("documents, drain", lambda: nodes.json("node", "drain", "n1"))["drained"]


if __name__ == "__main__":
    main()
