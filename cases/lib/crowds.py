"""Raw requests on both APIs, crowds of them, and what they cost a node."""

import asyncio
import collections
import hashlib
import hmac
import http.client
import re
import resource
import socket
import time
from contextlib import suppress
from urllib.parse import quote

from .cluster import Reply

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
LIMIT_MIB = 512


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


async def exchange(reader, writer, request):
    """The status, and the seconds until the answer began. The body is dropped."""
    writer.write(request)
    await writer.drain()
    began = time.monotonic()
    lines = (await reader.readuntil(b"\r\n\r\n")).lower()
    seconds, length = time.monotonic() - began, re.search(rb"\ncontent-length: (\d+)", lines)
    if length and not request.startswith(b"HEAD"):
        await reader.readexactly(int(length[1]))
    while b"\ntransfer-encoding: chunked" in lines:
        if len(await reader.readexactly(int(await reader.readline(), 16) + 2)) == 2:
            break
    return int(lines[9:12]), seconds, b"\nconnection: close" in lines


def crowd(ports, clients, seconds, request, most=10**9):
    """Each client sends request(client, turn), waits for its answer, and goes on. Returns the statuses, and the slowest
    answer.
    """
    statuses, slowest = collections.Counter(), [0]

    async def client(number, end):
        writer = None
        for turn in range(most):
            if time.monotonic() > end:
                break
            try:
                if not writer:
                    reader, writer = await asyncio.open_connection(
                        "127.0.0.1", ports[number % len(ports)], limit=1 << 18
                    )
                status, took, closes = await asyncio.wait_for(exchange(reader, writer, request(number, turn)), 40)
                slowest[0] = max(slowest[0], took)
            except (TimeoutError, OSError, EOFError, ValueError):
                status, closes = 0, True
            statuses[status] += 1
            if closes and writer:
                writer = writer.close()
            if status in (0, 429, 503):
                await asyncio.sleep(0.2)
        if writer:
            writer.close()

    async def everyone():
        end = time.monotonic() + seconds
        await asyncio.gather(*(client(number, end) for number in range(clients)))

    asyncio.run(everyone())
    return dict(statuses), round(slowest[0], 1)


def peak_mib(cluster):
    return cluster.peak_memory >> 20
