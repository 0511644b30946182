"""What the checks of a node's disk share: quick loads, what a folder takes, and power cuts."""

import http.client
import multiprocessing
import os
import shutil
import threading
import time
from collections import Counter

from .cluster import Reply, kv
from .harness import MIB


class Link:
    """One connection that is kept open."""

    def __init__(self, port, timeout=12):
        self.port, self.timeout, self.link = port, timeout, None

    def call(self, method, path, body=None, headers=None):
        try:
            self.link = self.link or http.client.HTTPConnection("127.0.0.1", self.port, timeout=self.timeout)
            try:
                self.link.request(method, path, body, headers or {})
            except (BrokenPipeError, ConnectionResetError):  # a refusal may come before the body is sent
                pass
            reply = self.link.getresponse()
            return Reply(reply.status, {k.lower(): v for k, v in reply.getheaders()}, reply.read())
        except (OSError, http.client.HTTPException, AttributeError):
            self.link.close()
            self.link = None
            return Reply(0, {}, b"")


def fill(port, pair, most=10**7, seconds=150, processes=3, threads=16, headers=lambda number: {}):
    """Puts pair(0), pair(1)... until the answer is 507, or there are `most`. Returns the numbers that got 200."""
    end, lanes = time.monotonic() + seconds, processes * threads

    def lane(first, stored):
        link = Link(port)
        for number in range(first, most, lanes):
            key, value = pair(number)
            while (status := link.call("PUT", kv(key), value, headers(number)).status) not in (
                200,
                507,
            ) and time.monotonic() < end:
                time.sleep(0.05)
            if status != 200:
                return
            stored.append(number)

    def process(first, pipe):
        stored = []
        running = [threading.Thread(target=lane, args=(first + at, stored)) for at in range(threads)]
        [thread.start() for thread in running], [thread.join() for thread in running]
        pipe.send(stored)
        os._exit(0)

    pipes = [multiprocessing.Pipe(False) for _ in range(processes)]
    for at, (_, pipe) in enumerate(pipes):
        multiprocessing.get_context("fork").Process(target=process, args=(at * threads, pipe)).start()
    return sorted(number for pipe, _ in pipes for number in pipe.recv())


def taken(folder):
    """Bytes on the disk, by kind of file."""
    sizes = Counter()
    for root, _, names in os.walk(folder):
        for name in names:
            try:
                sizes["index" if root.endswith("index") else name.rpartition(".")[2]] += (
                    os.stat(f"{root}/{name}").st_blocks * 512
                )
            except FileNotFoundError:
                pass
    return sizes


def summary(folder):
    sizes = taken(folder)
    parts = ", ".join(f"{kind} {size / MIB:.1f}" for kind, size in sorted(sizes.items()) if size > 20_000)
    return f"{sum(sizes.values()) / MIB:.1f} MiB ({parts}); the file system has {shutil.disk_usage(folder).free / MIB:.1f} free"
