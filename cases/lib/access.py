"""A cluster that asks for credentials, and its clients."""

import hashlib
import hmac
import http.client
import json
import time
from contextlib import closing

from .cluster import Reply
from .fleet import Fleet
from .harness import require, run


class Secured(Fleet):
    """Its own calls are the admin's. It has no TLS."""

    def __init__(self, founders=1, settings=None):
        settings = {"auth.admin_key": "secrets/admin.key"} | (settings or {})
        super().__init__(founders, settings, start=False)
        run(self.binary, "secrets", self.dir / "secrets", "localhost")
        self.token = (self.dir / "secrets/admin.key").read_text().strip()
        for node in self.founders:
            self.configure(node)
            self.init(node)
        self.start(*self.founders)
        self.healthy()

    def make(self, path, **fields):
        reply = self.ask("POST", path, json.dumps(fields))
        require(reply.status in (200, 201), f"{path}: {reply.status} {reply.body}")
        return json.loads(reply.body)

    def s3(self, method, path, query="", body=b"", headers=None, signed=True):
        """One attempt, by the admin or a stranger. `path` and `query` must be in a signature's canonical form."""
        host, (key_id, secret) = f"127.0.0.1:{self.port + 1000}", self.token.split(".")
        date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        own = {"host": host, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": date}
        lines, names = "".join(f"{name}:{text}\n" for name, text in own.items()), ";".join(own)
        request = "\n".join([method, path, query, lines, names, own["x-amz-content-sha256"]])
        scope, signature = [date[:8], "us-east-1", "s3", "aws4_request"], f"AWS4{secret}".encode()
        text = "\n".join(["AWS4-HMAC-SHA256", date, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])
        for part in [*scope, text]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        claim = f"Credential={key_id}/{'/'.join(scope)}, SignedHeaders={names}, Signature={signature.hex()}"
        own["authorization"] = f"AWS4-HMAC-SHA256 {claim}"
        with closing(http.client.HTTPConnection(host, timeout=20)) as link:
            link.request(method, f"{path}?{query}".rstrip("?"), body, (own if signed else {}) | (headers or {}))
            reply = link.getresponse()
            return Reply(reply.status, {name.lower(): text for name, text in reply.getheaders()}, reply.read())

    def must(self, *request, **options):
        """An S3 request that has to succeed."""
        reply = self.s3(*request, **options)
        require(reply.status in (200, 204), f"{request[:3]}: {reply.status} {reply.body}")
        return reply
