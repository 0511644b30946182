"""Sites of one node each, for the cases of mirrors, backups and restores."""

import hashlib
import hmac
import http.client
import shutil
import time
from contextlib import closing

from .cluster import kv
from .fleet import Fleet
from .harness import parallel, require, run, wait_for

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


class Site(Fleet):
    def __init__(self, settings=None, nodes=1):
        super().__init__(nodes, settings)
        self.url = f"http://127.0.0.1:{self.port}"

    def must(self, *words):
        """A command that has to succeed. Returns what it said."""
        status, said = self.tool(*words)
        require(status == 0, f"`{' '.join(map(str, words))}` exited {status}: {said[-300:]}")
        return said

    def put(self, key, value):
        reply = self.ask("PUT", kv(key), value)
        require(reply.status == 200, f"put {key}: {reply.status} {reply.body[:100]}")

    def has(self, key):
        status = self.ask("HEAD", kv(key)).status
        require(status in (200, 404), f"head {key}: {status}")
        return status == 200

    def files_with(self, text):
        """Those of its first node's data directory."""
        return [file.name for file in self.folder(1).rglob("*") if file.is_file() and text in file.read_bytes()]

    def s3(self, method, path, body=b"", is_signed=True, node=1):
        """The status of a request to the S3 port. Its query may be one bare word."""
        headers = {"host": f"127.0.0.1:{self.port + 1000 + node - 1}"}
        with closing(http.client.HTTPConnection(headers["host"], timeout=15)) as link:
            link.request(method, path, body, sign(method, path, headers, body) if is_signed else headers)
            return link.getresponse().status

    def s3_must(self, method, path, body=b""):
        require((status := self.s3(method, path, body)) < 300, f"{method} {path}: {status}")


def sign(method, path, headers, body):
    """With the pair that a cluster without credentials takes."""
    now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = headers | {"x-amz-content-sha256": digest, "x-amz-date": now}
    (path, _, word), names, scope = path.partition("?"), ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
    lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    request = f"{method}\n{path}\n{word and word + '='}\n{lines}\n{names}\n{digest}"
    text, key = f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}", b"AWS4oncekv"
    for part in (*scope.split("/"), text):
        key = hmac.digest(key, part.encode(), "sha256")
    return headers | {
        "authorization": f"AWS4-HMAC-SHA256 Credential=oncekv/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    }


class SiteWithDrive(Site):
    """Its flash is so small that most values move to its one drive."""

    def __init__(self):
        super().__init__({"storage.capacity": "64MiB", "storage.drive_capacity": "512MiB", "range.max_size": "8MiB"})
        self.configure(1, drives=[str(self.dir / "drive")])
        self.mount_new_drive()

    def mount_new_drive(self):
        """As docs/drives.md replaces a dead one. Only this node had its values."""
        self.stop(1)
        shutil.rmtree(self.dir / "drive", ignore_errors=True)
        (self.dir / "drive").mkdir()
        run(self.binary, "init", "--config", self.dir / "n1.toml", "--drive", self.dir / "drive")
        self.start(1)
        wait_for("a ready node", lambda: self.call("GET", "/readyz").status == 200, 60)

    def count_wrong(self, values):
        return sum(parallel(lambda key: self.call("GET", kv(key)).body != values[key], values, 8))
