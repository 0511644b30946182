"""A proxy that follows a script. A step takes a request, and gives its answer, or `None` to close the connection."""

import gzip
import http.client
import json
import re
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from email.utils import formatdate, parsedate_to_datetime
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[4]
OF_ONE_HOP = {"connection", "content-length", "transfer-encoding"}


@dataclass
class Request:
    method: str
    path: str
    headers: dict[str, str]
    body: bytes
    cluster: Any
    key: str
    has_declined: threading.Event


@dataclass
class Answer:
    status: int
    headers: dict[str, str]
    body: bytes


Step = Callable[[Request], Answer | None]


def passed(request):
    link = http.client.HTTPConnection("127.0.0.1", request.cluster.port)
    link.request(request.method, request.path, request.body or None, request.headers)
    reply = link.getresponse()
    answer = Answer(reply.status, {name.lower(): text for name, text in reply.getheaders()}, reply.read())
    link.close()
    if request.path.startswith("/v1/routes"):
        # As if each node advertised the proxy.
        answer.body = re.sub(rb"127\.0\.0\.1:\d+", request.headers["host"].encode(), answer.body)
    return answer


# This proxy sends nothing before it has the whole answer.
held_back = passed


def lost(_):
    return None


def in_turn(*steps):
    """The last one's answer counts."""
    return lambda request: [step(request) for step in steps][-1]


def maintenance_page(_):
    headers = {"etag": '"65a1-9"', "content-type": "text/html", "last-modified": formatdate(usegmt=True)}
    return Answer(200, headers, b"Back soon")


def gateway_says(status, code):
    body = json.dumps({"error": code, "message": code}).encode()
    return lambda _: Answer(status, {"content-type": "application/json"}, body)


def node_says(status, code):
    """With the headers that the node would give this request."""

    def step(request):
        kept = {name: text for name, text in request.headers.items() if name in ("host", "via")}
        headers = passed(replace(request, method="PUT", path="/v1/kv/", headers=kept, body=b"")).headers
        return replace(gateway_says(status, code)(request), headers=headers)

    return step


def stripped(request):
    def foreign(headers):
        return {name: text for name, text in headers.items() if not name.startswith(("oncekv-", "idempotency-"))}

    answer = passed(replace(request, headers=foreign(request.headers)))
    return replace(answer, headers=foreign(answer.headers))


def later(seconds):
    """As if the cluster's clock were that far ahead of the client's, and it had forgotten all earlier attempts."""

    def moved(headers, by):
        dates = headers.keys() & {"date", "oncekv-date", "oncekv-now"}
        return headers | {
            it: formatdate(parsedate_to_datetime(headers[it]).timestamp() + by, usegmt=True) for it in dates
        }

    def step(request):
        headers = moved(request.headers, -seconds)
        if "idempotency-key" in headers:
            headers["idempotency-key"] += "-forgotten"
        answer = passed(replace(request, headers=headers))
        return replace(answer, headers=moved(answer.headers, seconds))

    return step


def compressed(request):
    """As Caddy does it."""
    answer = passed(request)
    changed = {"content-encoding": "gzip", "etag": answer.headers["etag"][:-1] + '-gzip"'}
    return replace(answer, headers=answer.headers | changed, body=gzip.compress(answer.body))


def until_declined(request):
    """Waits until the client has asked to share a connection. The TypeScript one never does."""
    assert "oncekv-date" in request.headers or request.has_declined.wait(60)


class Proxy(ThreadingHTTPServer):
    """Entering it gives its URL. It also serves the repository's files under /files, for a page."""

    def __init__(self, cluster, key, steps, aside, is_hidden):
        super().__init__(("127.0.0.1", 0), Handler)
        self.about = cluster, key, threading.Event()
        self.steps, self.aside, self.added = list(steps), aside, {} if is_hidden else {"via": "1.1 test"}

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()
        return f"http://127.0.0.1:{self.server_port}"

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def answer(self, request):
        if request.path == "/v1/calls":
            request.has_declined.set()
            return Answer(502, {}, b"")
        if not request.path.startswith(("/v1/kv/", "/v1/scan", "/v1/batch")):
            return self.aside(request)
        return (self.steps.pop(0) if len(self.steps) > 1 else self.steps[0])(request)


class Handler(SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def translate_path(self, path):
        self.directory = ROOT
        return super().translate_path(path.removeprefix("/files"))

    def serve(self):
        if self.path.startswith("/files/"):
            return super().do_GET()
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        headers = {name.lower(): text for name, text in self.headers.items() if name.lower() not in OF_ONE_HOP}
        answer = self.server.answer(
            Request(self.command, self.path, headers | self.server.added, body, *self.server.about)
        )
        self.close_connection = answer is None
        if answer:
            with suppress(ConnectionError):
                self.send_response_only(answer.status)
                for name in answer.headers.keys() - OF_ONE_HOP:
                    self.send_header(name, answer.headers[name])
                self.send_header("content-length", len(answer.body))
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else answer.body)

    do_GET = do_HEAD = do_PUT = do_PATCH = do_POST = do_DELETE = do_OPTIONS = serve
