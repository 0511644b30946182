"""A cluster that is set up by hand, as docs/deployment.md does it: a file for each node, `init`, `serve`. Nodes count
from 1.
"""

import json
import os
import random
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress

from .cluster import Cluster, free_port, kv
from .harness import parallel, product, require, run, scratch, wait_for


class Fleet(Cluster):
    def __init__(self, founders=3, settings=None, each=None, relays=False, binary=None, name="documents", start=True):
        """`each` has settings for single nodes. With `relays`, peers reach each other through proxies that cut() can block."""
        self.binary, self.dir, self.token = binary or product(), scratch(), None
        self.settings = {"cluster": name, "storage.capacity": "256MiB"} | (settings or {})
        self.port, self.pids, self.nodes, self.down = wait_for("free ports", free_port, 10), {}, [], set()
        self.each, self.relays, self.cuts, self.links = each or {}, {} if relays else None, set(), []
        self.delay_s = 0  # that each proxy adds, each way
        self.founders = list(range(1, founders + 1))
        for node in self.founders if start else ():
            self.configure(node)
            self.init(node)
        if start:
            self.start(*self.founders)
            self.healthy()

    def address(self, node):
        """Where peers reach it."""
        if self.relays is None:
            return f"127.0.0.1:{self.port + 2000 + node - 1}"
        if node not in self.relays:
            self.relays[node] = socket.create_server(("127.0.0.1", 0), backlog=128)
            threading.Thread(target=self.relay, args=(node,), daemon=True).start()
        return f"127.0.0.1:{self.relays[node].getsockname()[1]}"

    def configure(self, node, **changes):
        """Writes the node's file. In `changes`, `__` stands for a dot, and None leaves a key out."""
        self.each.setdefault(node, {}).update({key.replace("__", "."): value for key, value in changes.items()})
        at = lambda offset: f"127.0.0.1:{self.port + offset + node - 1}"
        keys = {
            "name": f"n{node}",
            "dir": f"n{node}",
            "founders" if node in self.founders else "join": [self.address(it) for it in self.founders],
            "http.listen": at(0),
            "s3.listen": at(1000),
            "peer.listen": at(2000),
            "peer.advertise": self.address(node),
        }
        keys |= self.settings | self.each[node]
        (self.dir / f"n{node}.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items() if value is not None)
        )
        if node not in self.nodes:
            self.nodes.append(node)
            self.down.add(node)

    def init(self, node):
        run(self.binary, "init", "--config", self.dir / f"n{node}.toml")

    def start(self, *nodes, **options):
        for node in nodes:
            super().start(node, **options)

    def add(self, *nodes):
        for node in nodes:
            self.configure(node)
        self.start(*nodes)

    def erase(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.folder(node), ignore_errors=True)

    def copy(self, source, target):
        run("cp", "-a", "--sparse=always", source, target)

    def relay(self, node):
        def pump(source, sink, first=b""):
            with suppress(OSError):
                sink.sendall(first)
                while data := source.recv(1 << 18):
                    time.sleep(self.delay_s)
                    sink.sendall(data)
            for end in (source, sink):
                with suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)
            source.close()

        def serve(near):
            with suppress(OSError):
                greeting = near.recv(1 << 16)  # it has the caller's own address
                caller = next((it for it in list(self.relays) if self.address(it).encode() in greeting), None)
                if frozenset((caller, node)) not in self.cuts:
                    far = socket.create_connection(("127.0.0.1", self.port + 2000 + node - 1))
                    for end in (near, far):
                        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.links.append((frozenset((caller, node)), near))
                    threading.Thread(target=pump, args=(far, near), daemon=True).start()
                    pump(near, far, greeting)
            near.close()

        while True:
            threading.Thread(target=serve, args=(self.relays[node].accept()[0],), daemon=True).start()

    def tool(self, *words, node=None, timeout=300, binary=None):
        """A command that may fail, sent to one node: its status, and what it said."""
        env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("ONCEKV_") and "proxy" not in name.lower()
        }
        env["ONCEKV_ENDPOINT"] = f"http://127.0.0.1:{self.port + (node or self.up()[0]) - 1}"
        try:
            done = subprocess.run(
                [str(word) for word in (binary or self.binary, *words)],
                env=env,
                cwd=self.dir,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=timeout,
                start_new_session=True,
            )
        except subprocess.TimeoutExpired as late:
            return None, ((late.stdout or b"") + (late.stderr or b"")).decode(errors="replace").strip()
        return done.returncode, (done.stdout + done.stderr).decode(errors="replace").strip()

    def routes(self, node=None):
        """Each range of users' keys: its start, its end (None for the last), its nodes and its leader."""
        number = lambda url: url and int(url.rsplit(":", 1)[1]) - self.port + 1
        reply = self.call("GET", "/v1/routes", node=node)
        found = json.loads(reply.body)["routes"] if reply.status == 200 else []
        return [
            (it.get("start"), it.get("end"), sorted(map(number, it["replicas"])), number(it.get("leader")))
            for it in found
        ]

    def fill(self, keys, size=0, value=None):
        """Puts each key, and returns the values."""
        values = {key: value or key.encode() + random.randbytes(size) for key in keys}
        statuses = parallel(lambda key: self.ask("PUT", kv(key), values[key]).status, values, 8)
        require(set(statuses) == {200}, f"puts gave {set(statuses)}")
        return values
