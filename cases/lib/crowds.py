"""Raw requests on both APIs, crowds of them, and what they cost a node."""

import asyncio
import collections
import http.client
import re
import resource
import socket
import time
from contextlib import suppress

from .cluster import Reply

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
LIMIT_MIB = 512


def head(method, target, headers):
    return (f"{method} {target} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n").encode()


def plain(method, target, body=b"", headers=None):
    """A whole request to the HTTP API."""
    return head(method, target, {"host": "127.0.0.1", "content-length": len(body)} | (headers or {})) + body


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
    """Each client sends request(client, turn), waits for its answer, and goes on. Returns the statuses, and the slowest answer."""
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
