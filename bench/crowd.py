"""Callers that speak plain HTTP or S3, with no routes, window or retries. Several processes share each crowd."""

# mypy: disable-error-code="import-untyped"

import asyncio
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

DEV_KEY = Credentials("oncekv", "oncekv")
UNSIGNED_BODY = Config(s3={"payload_signing_enabled": False})
PROCESSES = 6
GAVE_UP = 0
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Call(NamedTuple):
    kind: str
    due_unix_s: float
    seconds: float
    status: int


@dataclass(frozen=True)
class Crowd:
    ports: list[int]
    # Each key's number is added to it.
    path: str
    keys: int
    value_bytes: int
    get_share: float = 0
    patience_s: float = 30
    is_s3: bool = False

    def at_times(self, unix_s: list[float]) -> list[Call]:
        """An open loop."""
        return self._run([[[due] for due in unix_s[part::PROCESSES]] for part in range(PROCESSES)])

    def flat_out(self, callers: int, from_unix_s: float, until_unix_s: float) -> list[Call]:
        """A closed loop."""
        return self._run([([[from_unix_s, until_unix_s]] * callers)[part::PROCESSES] for part in range(PROCESSES)])

    def load(self) -> None:
        asyncio.run(Callers(self).put_each_key())

    def _run(self, parts: list[list[list[float]]]) -> list[Call]:
        with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn")) as pool:
            return [call for calls in pool.map(partial(run_part, self), parts) for call in calls]


def signature(method: str, port: int, path: str) -> dict[str, str]:
    request = AWSRequest(method, f"http://127.0.0.1:{port}{path}")
    request.context["client_config"] = UNSIGNED_BODY
    S3SigV4Auth(DEV_KEY, "s3", "us-east-1").add_auth(request)
    return dict(request.headers)


def run_part(crowd: Crowd, spans: list[list[float]]) -> list[Call]:
    return asyncio.run(Callers(crowd).run(spans))


class Callers:
    """One process's part of a crowd. A value is cut from noise and begins by saying where, so a get can be checked."""

    def __init__(self, crowd: Crowd) -> None:
        self.crowd = crowd
        self.noise = memoryview(random.Random(1).randbytes(4 * crowd.value_bytes + (16 << 20)))
        self.idle: dict[int, list[Connection]] = {port: [] for port in crowd.ports}
        self.calls: list[Call] = []

    def value(self, offset: int) -> bytes:
        return offset.to_bytes(8) + self.noise[offset : offset + self.crowd.value_bytes - 8]

    async def put_each_key(self) -> None:
        for key in range(self.crowd.keys):
            if (status := await self.exchange("put", key)) != 200:
                raise RuntimeError(f"the load got {status}")

    async def run(self, spans: list[list[float]]) -> list[Call]:
        """Each span is a caller, which begins at its first time and goes on until its last."""
        async with asyncio.TaskGroup() as callers:
            for span in spans:
                await asyncio.sleep(span[0] - time.time())
                callers.create_task(self.caller(span[0], span[-1]))
        return self.calls

    async def caller(self, due: float, last_due: float) -> None:
        while due <= last_due:
            kind = "get" if random.random() < self.crowd.get_share else "put"
            try:
                async with asyncio.timeout(due + self.crowd.patience_s - time.time()):
                    status = await self.exchange(kind, random.randrange(self.crowd.keys))
            except TimeoutError:
                status = GAVE_UP
            self.calls.append(Call(kind, due, time.time() - due, status))
            due = time.time()

    async def exchange(self, kind: str, key: int) -> int:
        """The status. S3's `SlowDown` is given as 429."""
        port = random.choice(self.crowd.ports)
        body = self.value(random.randrange(len(self.noise) - self.crowd.value_bytes)) if kind == "put" else b""
        idle = self.idle[port]
        while idle and idle[-1][0].at_eof():
            idle.pop()[1].close()
        reader, writer = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
        try:
            path = f"{self.crowd.path}{key}"
            sent = signature(kind.upper(), port, path) if self.crowd.is_s3 else {}
            sent |= {"Host": f"127.0.0.1:{port}", "Content-Length": str(len(body))}
            writer.write(
                "\r\n".join([f"{kind.upper()} {path} HTTP/1.1", *map(": ".join, sent.items()), "", ""]).encode()
            )
            writer.write(body)
            first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
            status, headers = int(first.split()[1]), dict(line.split(": ", 1) for line in lines)
            answer = await reader.readexactly(int(headers["content-length"]))
        except asyncio.CancelledError:
            writer.transport.abort()
            raise
        if kind == "get" and status == 200 and answer != self.value(int.from_bytes(answer[:8])):
            raise RuntimeError(f"a wrong value for {self.crowd.path}{key}")
        if headers.get("connection") == "close":
            writer.close()
        else:
            idle.append((reader, writer))
        return 429 if "oncekv-overload" in headers else status
