"""A cluster of `oncekv dev`, driven only as users drive it. Nodes count from 1."""

import http.client
import io
import json
import os
import random
import re
import select
import signal
import socket
import subprocess
import threading
import time
from collections import namedtuple
from contextlib import closing, suppress
from pathlib import Path
from urllib.parse import quote, urlencode

from .harness import SLOWDISK, descendants, disks, kill, product, require, run, scratch, wait_for

Reply = namedtuple("Reply", "status headers body")  # status 0: no answer
AGAIN = (0, 429, 503, 504)
ANSWER_S = 11  # the contract's 10 s, and one for noise


def kv(key):
    return "/v1/kv/" + quote(key)


def free_port():
    """A base for 12 nodes, below the ports that the kernel hands out."""
    base = random.SystemRandom().randrange(10000, 30000)
    with suppress(OSError):
        for port in (base + kind + i for kind in (0, 1000, 2000) for i in range(12)):
            socket.create_server(("127.0.0.1", port)).close()
        return base


def records(reply, values):
    """A scan's records and its last line, or None if it failed in the open."""
    stream, found = io.BytesIO(reply.body), []
    while reply.status == 200 and (line := stream.readline()).endswith(b"\n"):
        record = json.loads(line)
        if record.get("done"):
            counts = len(found), sum("key" in r for r in found)  # subfolders may count or not
            require(record["count"] in counts and not stream.read(), f"a scan ended badly: {record}")
            return found, record
        if values and "size" in record:  # a delete in a scan of changes has none
            record["value"] = stream.read(record["size"] + 1)[:-1]
        found.append(record)


class Cluster:
    def __init__(self, settings=None, nodes=3, disk_mib=0, cap=(0, 0), binary=None):
        """With disk_mib, each node has a disk of its own; without, it may use 2 GiB."""
        self.binary, self.dir, self.token = binary or product(), scratch(), None
        self.settings = ({} if disk_mib else {"storage.capacity": "2GiB"}) | (settings or {})
        self.port, self.pids, self.peak_memory = wait_for("free ports", free_port, 10), {}, 0
        for node in range(1, nodes + 1) if disk_mib else ():
            disks.append(self.folder(node))
            run(SLOWDISK, "up", disks[-1], f"{max(128, disk_mib)}M", *cap)
        self.dev(nodes)
        threading.Thread(target=self.watch_memory, daemon=True).start()

    def folder(self, node):
        return self.dir / f"n{node}"

    def spawn(self, log, *command):
        with open(self.dir / log, "ab") as out:
            return subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                cwd=self.dir,
                start_new_session=True,
            )

    def dev(self, nodes):
        log = self.dir / f"dev{nodes}.log"
        sets = [word for key, value in self.settings.items() for word in ("--set", f"{key}={value}")]
        self.parent = self.spawn(
            log, self.binary, "dev", "--nodes", nodes, "--dir", self.dir, "--port", self.port, *sets
        )
        wait_for("dev ready", lambda: self.parent.poll() is not None or re.search(b"(?m)^ready", log.read_bytes()), 60)
        require(self.parent.poll() is None, f"dev exited {self.parent.returncode}")
        self.nodes, self.down = list(range(1, nodes + 1)), set()
        self.pids = {node: int((self.dir / f"n{node}.pid").read_text()) for node in self.nodes}
        require(set(self.pids.values()) <= set(descendants()), "a pid file names a process that dev did not start")
        self.healthy()

    def watch_memory(self):
        """The most that any one node held. Mapped files are page cache, and are left out."""
        while self.dir.exists():
            for pid in list(self.pids.values()):
                with suppress(OSError):
                    held = re.findall(r"(?:RssAnon|RssShmem|VmSwap):\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
                    self.peak_memory = max(self.peak_memory, 1024 * sum(map(int, held)))
            time.sleep(0.05)

    def up(self):
        return [node for node in self.nodes if node not in self.down]

    def kill(self, *nodes):
        self.down |= set(nodes)
        kill({self.pids.pop(node) for node in nodes} & set(descendants()))

    def stop(self, node):
        """A clean stop."""
        handle = os.pidfd_open(self.pids[node])
        os.kill(self.pids[node], signal.SIGTERM)
        require(select.select([handle], [], [], 30)[0], f"n{node} did not stop within 30 s")
        os.close(handle)
        self.kill(node)

    def start(self, node, wrapper=(), binary=None):
        self.pids[node] = self.spawn(
            f"n{node}.log", *wrapper, binary or self.binary, "serve", "--config", self.dir / f"n{node}.toml"
        ).pid
        self.down.discard(node)

    def call(self, method, path, body=None, headers=None, node=None, timeout=ANSWER_S):
        """One attempt, at the given node or at any that is up."""
        port = self.port + (node or random.choice(self.up() or self.nodes)) - 1
        with suppress(OSError, http.client.HTTPException):
            with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)) as link:
                link.connect()
                with suppress(BrokenPipeError, ConnectionResetError):  # a refusal may come before the body is sent
                    link.request(
                        method,
                        path,
                        body,
                        ({"Authorization": f"Bearer {self.token}"} if self.token else {}) | (headers or {}),
                    )
                reply = link.getresponse()
                return Reply(reply.status, {k.lower(): v for k, v in reply.getheaders()}, reply.read())
        return Reply(0, {}, b"")

    def ask(self, method, path, *args, **options):
        """Like call(), but tries again where that cannot apply a write twice."""
        again = AGAIN if method in ("GET", "HEAD") else (429, 503)
        attempt = lambda: (reply := self.call(method, path, *args, **options)).status not in again and reply
        return wait_for(f"an answer to {method} {path[:60]}", attempt, 30)

    def page(self, node=None, **query):
        def attempt():
            reply = self.ask("GET", "/v1/scan?" + urlencode(query, quote_via=quote), node=node)
            require(reply.status == 200, f"scan {query}: {reply.status} {reply.body[:80]}")
            return records(reply, query.get("values"))

        return wait_for(f"a whole scan {query}", attempt, 30)

    def scan(self, node=None, **query):
        """Every record, following any cursor from node to node."""
        found, last = self.page(node, **query)
        while last.get("cursor"):
            more, last = self.page(cursor=last["cursor"], **{k: query[k] for k in ("limit", "values") if k in query})
            found += more
        return found

    def status(self):
        reply = self.call("GET", "/v1/status")
        return json.loads(reply.body) if reply.status == 200 else {}

    def healthy(self, seconds=60):
        def test():
            status = self.status()
            seen = {node["name"] for node in status.get("nodes", ()) if node["up"]}
            return (
                status.get("health") == "healthy"
                and seen == {f"n{node}" for node in self.up()}
                and all(self.call("GET", "/readyz", node=node).status == 200 for node in self.up())
                and status
            )

        return wait_for(lambda: f"healthy (it says {self.status().get('health', 'nothing')})", test, seconds)

    def command(self, *words, **options):
        return run(
            self.binary,
            *words,
            timeout=240,
            cwd=self.dir,
            **options,
            env=os.environ | {"ONCEKV_ENDPOINT": f"http://127.0.0.1:{self.port + self.up()[0] - 1}"},
        )
