"""A cluster with access keys, and the forms of the requests that `oncekv mirror` sends."""

import json
import os
import re
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from lib.cluster import Cluster
from lib.harness import MIB, kill

MOST_BYTES = 2000 * MIB  # a node that holds more is killed, to spare the machine


class Secured(Cluster):
    """Its own calls are the admin's. `key` makes the headers of another access key."""

    def __init__(self, settings=None, nodes=3):
        super().__init__(settings, nodes)
        self.require_credentials()
        self.killed_for_memory = []
        threading.Thread(target=self.spare_machine, daemon=True).start()

    def key(self, role, prefix="", **more):
        made = json.loads(self.ask("POST", "/v1/keys", json.dumps({"role": role, "prefix": prefix} | more)).body)
        return {"Authorization": f"Bearer {made['token']}"}

    def tool(self, *words, seconds=60):
        """A command with the admin's key: its status, and what it said."""
        env = os.environ | {"ONCEKV_ENDPOINT": f"http://127.0.0.1:{self.port}", "ONCEKV_TOKEN": self.token}
        done = subprocess.run([self.binary, *map(str, words)], env=env, capture_output=True, text=True, timeout=seconds)
        return done.returncode, (done.stdout + done.stderr).strip()

    def held(self, node):
        with suppress(OSError, KeyError):
            return 1024 * sum(
                map(
                    int,
                    re.findall(
                        r"(?:RssAnon|RssShmem|VmSwap):\s+(\d+)", Path(f"/proc/{self.pids[node]}/status").read_text()
                    ),
                )
            )
        return 0

    def spare_machine(self):
        while self.dir.exists():
            for node in list(self.pids):
                if self.held(node) > MOST_BYTES:
                    self.killed_for_memory.append(node)
                    kill([self.pids[node]])
            time.sleep(0.05)

    def dead(self):
        """The nodes whose processes have ended."""

        def has_ended(pid):
            with suppress(OSError):
                return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
            return True

        return [node for node, pid in self.pids.items() if has_ended(pid)]

    def log(self):
        return "".join((self.dir / f"n{node}.log").read_text(errors="replace") for node in self.nodes)


def crc_row(byte):
    for _ in range(8):
        byte = byte >> 1 ^ (0x9A6C9329AC4BC9B5 if byte & 1 else 0)
    return byte


CRC_TABLE, ONES = [crc_row(byte) for byte in range(256)], (1 << 64) - 1


class Raw(bytes):
    """Already CBOR."""


def cbor_head(kind, number):
    if number < 24:
        return bytes([kind << 5 | number])
    size = next(size for size in (1, 2, 4, 8) if number < 1 << 8 * size)
    return bytes([kind << 5 | 23 + size.bit_length()]) + number.to_bytes(size, "big")


def cbor(it):
    match it:
        case None | bool():
            return {None: b"\xf6", False: b"\xf4", True: b"\xf5"}[it]
        case Raw():
            return bytes(it)
        case int():
            return cbor_head(0, it)
        case bytes():
            return cbor_head(2, len(it)) + it
        case str():
            return cbor_head(3, len(it.encode())) + it.encode()
        case dict():
            return cbor_head(5, len(it)) + b"".join(cbor(name) + cbor(text) for name, text in it.items())
    return cbor_head(4, len(it)) + b"".join(map(cbor, it))
