"""Raw requests on both APIs."""

import hashlib
import hmac
import http.client
import resource
import socket
import time
from contextlib import suppress
from urllib.parse import quote

from .cluster import Reply

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def head(method, target, headers):
    return (f"{method} {target} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n").encode()


def plain(method, target, body=b"", headers=None):
    """A whole request to the HTTP API."""
    return head(method, target, {"host": "127.0.0.1", "content-length": len(body)} | (headers or {})) + body


def signed(method, path, query=None, body=b"", headers=None, token=None):
    """A whole request to the S3 API. A header that is None is left out."""
    key, secret = (token or "oncekv.oncekv").split(".")
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {
        "host": "127.0.0.1",
        "x-amz-date": now,
        "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        "content-length": len(body),
    } | (headers or {})
    headers = {name: text for name, text in headers.items() if text is not None}
    names = sorted(name for name in headers if name == "host" or name.startswith("x-amz-"))
    path = quote(path)
    query = "&".join(
        f"{k}={v}" for k, v in sorted((quote(k, safe=""), quote(str(v), safe="")) for k, v in (query or {}).items())
    )
    lines = "".join(f"{name}:{headers[name]}\n" for name in names)
    canonical = "\n".join([method, path, query, lines, ";".join(names), headers["x-amz-content-sha256"]])
    scope, sign = f"{now[:8]}/us-east-1/s3/aws4_request", f"AWS4{secret}".encode()
    for word in scope.split("/") + [
        f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"
    ]:
        sign = hmac.digest(sign, word.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={key}/{scope}, SignedHeaders={';'.join(names)}, Signature={sign.hex()}"
    )
    return head(method, path + ("?" + query if query else ""), headers) + body


def connect(port, window=0, timeout=15):
    """`window` makes the kernel take only about that much of an answer that is not read."""
    link = socket.socket()
    if window:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
    link.settimeout(timeout)
    link.connect(("127.0.0.1", port))
    return link


def answer(link, method="GET"):
    with suppress(OSError, http.client.HTTPException):
        reply = http.client.HTTPResponse(link, method=method)
        reply.begin()
        return Reply(reply.status, {k.lower(): v for k, v in reply.getheaders()}, reply.read())
    return Reply(0, {}, b"")


def send(port, request, timeout=15):
    with suppress(OSError), connect(port, timeout=timeout) as link:
        with suppress(OSError):
            link.sendall(request)
        return answer(link, request.split(b" ", 1)[0].decode(errors="replace"))
    return Reply(0, {}, b"")
