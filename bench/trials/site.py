"""A site in small. Each node has a network namespace, a host and a zone, and this process's namespace routes between them.

So a machine can go silent or be far away (`line.c`). Folders are in memory, behind a modelled drive (`drive.c`).
Nodes count from 1. Whatever is started here is stopped here.
"""

import ctypes
import fcntl
import functools
import http.client
import json
import mmap
import os
import random
import re
import signal
import struct
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote

from disk import Disk, make_disk, run

from .tools import require, wait_for

ROOT = Path(__file__).resolve().parents[2]
# The number of the clients' machine, which is in zone 1 and never fails.
CLIENTS = 250
HAS_REAL_DISKS = bool(os.environ.get("REAL_DISKS"))
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001


class Reply(NamedTuple):
    """The status is 0 if there was no answer."""

    status: int
    headers: dict[str, str]
    body: bytes


class Route(NamedTuple):
    start: str
    end: str | None
    nodes: list[int]
    leader: int | None


class Drive(ctypes.Structure):
    """As in `drive.c`."""

    _fields_ = tuple(
        (name, ctypes.c_long) for name in ("sync_us", "bytes_s", "frozen_until_ns", "busy_until_ns", "syncs", "bytes")
    )


def kv(key: str) -> str:
    return f"/v1/kv/{quote(key)}"


@functools.cache
def built(variable: str, path: str, *arguments: str) -> Path:
    """The program that the variable names, or else a release build."""
    if variable not in os.environ:
        subprocess.run(["cargo", "build", "--release", *arguments], cwd=ROOT, check=True)
    return Path(os.environ.get(variable, ROOT / "target/release" / path)).resolve()


def shared_page(path: Path) -> mmap.mmap:
    path.write_bytes(bytes(mmap.PAGESIZE))
    with path.open("r+b") as file:
        return mmap.mmap(file.fileno(), mmap.PAGESIZE)


class Site(ExitStack):
    """Node N is in zone (N - 1) % zones + 1. Nodes begin with `first_binary`, if it is given."""

    def __init__(
        self,
        nodes: int = 9,
        zones: int = 3,
        disk_mib: int = 400,
        mib_s: int = 0,
        sync_ms: float = 1.0,
        round_trip_ms: float = 1.0,
        settings: dict[str, object] | None = None,
        first_binary: Path | None = None,
    ) -> None:
        super().__init__()
        self.binary = built("ONCEKV_BIN", "oncekv", "--package=oncekv")
        self.load_binary = built("ONCEKV_LOAD", "examples/trial_load", "--package=oncekv-bench", "--example=trial_load")
        self.first_binary = first_binary or self.binary
        self.zones, self.disk_mib, self.mib_s, self.sync_ms = zones, disk_mib, mib_s, sync_ms
        self.settings = settings or {}
        self.nodes: list[int] = []
        self.down: set[int] = set()
        self.binaries: dict[int, Path] = {}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.drives: dict[int, Drive] = {}
        self.disks: dict[int, Disk] = {}
        self._spaces: dict[int, int] = {}
        self._delay_us: ctypes.c_long | None = None
        try:
            self._begin(nodes, round_trip_ms)
        except BaseException:
            self.close()
            raise

    def _begin(self, nodes: int, round_trip_ms: float) -> None:
        parent = os.environ.get("SITE_DIR", "/dev/shm")
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-trial-", dir=parent)))
        here = Path(__file__).parent
        run("gcc", "-O2", "-shared", "-fPIC", "-o", self.dir / "drive.so", here / "drive.c", "-ldl")
        run("gcc", "-O2", "-o", self.dir / "line", here / "line.c")
        require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "can't make a network namespace")
        run("ip", "link", "set", "lo", "up")
        for name, value in {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0}.items():
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        run("nft", "add table ip site; add set ip site silent { type ipv4_addr; }")
        run("nft", "add chain ip site via { type filter hook forward priority 0; }")
        run("nft", "add rule ip site via ip saddr @silent drop; add rule ip site via ip daddr @silent drop")
        self.add_machine(CLIENTS)
        self.add(*range(1, nodes + 1))
        self.healthy(120)
        if round_trip_ms:
            self.spread(round_trip_ms)

    # Machines.

    def spawn(self, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        process = self.enter_context(subprocess.Popen([str(it) for it in command], start_new_session=True, **options))
        self.callback(process.kill)
        return process

    def zone(self, node: int) -> int:
        return 1 if node == CLIENTS else (node - 1) % self.zones + 1

    def in_zone(self, zone: int) -> list[int]:
        return [node for node in self.nodes if self.zone(node) == zone]

    def up(self) -> list[int]:
        return [node for node in self.nodes if node not in self.down]

    def ip(self, node: int) -> str:
        return f"10.{self.zone(node)}.{node}.2"

    def url(self, node: int) -> str:
        return f"http://{self.ip(node)}:7400"

    def on(self, node: int) -> tuple[str, str]:
        """What to put before a command to run it on that machine."""
        return "nsenter", f"--net=/proc/{self._spaces[node]}/ns/net"

    def add_machine(self, node: int) -> None:
        holder = self.spawn("unshare", "--net", "sh", "-c", "echo; exec sleep infinity", stdout=subprocess.PIPE)
        require(holder.stdout and holder.stdout.readline(), "can't make a network namespace")
        self._spaces[node], router = holder.pid, self.ip(node)[:-1] + "1"
        link = f"ip link add v{node} mtu 65000 type veth peer name eth0 mtu 65000 netns {holder.pid}"
        run("sh", "-ec", f"{link}; ip addr add {router}/24 dev v{node}; ip link set v{node} up")
        address = f"ip link set lo up; ip addr add {self.ip(node)}/24 dev eth0; ip link set eth0 up"
        run(*self.on(node), "sh", "-ec", f"{address}; ip route add 10.0.0.0/8 via {router}")

    def spread(self, round_trip_ms: float) -> None:
        """Packets between zones pass through a line that delays each by half of this."""
        if self._delay_us is None:
            self._delay_us = ctypes.c_long.from_buffer(shared_page(self.dir / "delay"))
            line = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            self.callback(os.close, line)
            fcntl.ioctl(line, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN_NO_PI))
            self.spawn(self.dir / "line", line, self.dir / "delay", pass_fds=[line])
            run("sh", "-ec", "ip link set far mtu 65000 txqueuelen 10000 up; ip route add default dev far table 7")
            near = [f"3 from 10.{zone}.0.0/16 to 10.{zone}.0.0/16 lookup main" for zone in range(1, self.zones + 1)]
            for rule in ["1 iif far lookup main", "2 iif lo lookup main", *near, "4 lookup 7"]:
                run("ip", "rule", "add", "pref", *rule.split())
        self._delay_us.value = int(500 * round_trip_ms)

    # Nodes.

    def add(self, *nodes: int) -> None:
        for node in nodes:
            self._prepare(node)
        self.nodes += nodes
        self.start(*nodes)

    def _prepare(self, node: int) -> None:
        self.add_machine(node)
        ip, config = self.ip(node), self.dir / f"n{node}.toml"
        keys: dict[str, object] = {"name": f"n{node}", "cluster": "site", "dir": f"n{node}", "host": f"h{node}"}
        keys |= {"zone": f"z{self.zone(node)}", "auth.required": False, "tls.clients": False, "tls.peers": False}
        keys |= {"http.listen": f"{ip}:7400", "s3.listen": f"{ip}:8400", "peer.listen": f"{ip}:9400"}
        keys["founders" if node <= 3 else "join"] = [f"{self.ip(it)}:9400" for it in (1, 2, 3)]
        if HAS_REAL_DISKS:
            disk = make_disk(self.dir / f"n{node}", self.disk_mib << 20, "ext4", self.mib_s)
            self.disks[node] = self.enter_context(disk)
        else:
            drive = self.drives[node] = Drive.from_buffer(shared_page(self.dir / f"n{node}.drive"))
            drive.sync_us, drive.bytes_s = int(1000 * self.sync_ms), self.mib_s << 20
            keys["storage.capacity"] = f"{self.disk_mib}MiB"
        config.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in (keys | self.settings).items()))
        if node <= 3:
            run(self.first_binary, "init", "--config", config)

    def start(self, *nodes: int) -> None:
        for node in nodes:
            variables = [f"ONCEKV_WITNESS_DIR={self.dir}"]
            if not HAS_REAL_DISKS:
                variables += [f"LD_PRELOAD={self.dir}/drive.so", f"DRIVE={self.dir}/n{node}.drive"]
            serve = self.binaries.get(node, self.first_binary), "serve", "--config", self.dir / f"n{node}.toml"
            with (self.dir / f"n{node}.log").open("ab") as log:
                command = *self.on(node), "env", *variables, *serve
                self.processes[node] = self.spawn(*command, stdout=log, stderr=log, cwd=self.dir)
            self.down.discard(node)

    def log(self, node: int) -> list[str]:
        return (self.dir / f"n{node}.log").read_text().splitlines()

    # Faults.

    def _signal(self, number: int, *nodes: int) -> None:
        self.down |= set(nodes)
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, *nodes: int) -> None:
        self._signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def stop(self, *nodes: int) -> None:
        """A clean stop."""
        self._signal(signal.SIGTERM, *nodes)
        for node in nodes:
            self.processes[node].wait(30)

    def pause(self, *nodes: int) -> None:
        self._signal(signal.SIGSTOP, *nodes)

    def resume(self, *nodes: int) -> None:
        self._signal(signal.SIGCONT, *nodes)
        self.down -= set(nodes)

    def hiccup(self, node: int, seconds: float) -> None:
        """A pause, during which the node still counts as up."""
        self.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.processes[node].send_signal(signal.SIGCONT)

    def silence(self, *nodes: int) -> None:
        """All their packets are lost, both ways, and nobody is told."""
        self.down |= set(nodes)
        run("nft", f"add element ip site silent {{ {','.join(map(self.ip, nodes))} }}")

    def connect(self, *nodes: int) -> None:
        run("nft", f"delete element ip site silent {{ {','.join(map(self.ip, nodes))} }}")
        self.down -= {node for node in nodes if self.processes[node].poll() is None}

    def freeze_drive(self, node: int, seconds: float) -> None:
        """It returns at once."""
        self.drives[node].frozen_until_ns = time.monotonic_ns() + int(seconds * 1e9)

    # Questions.

    def call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        node: int | None = None,
    ) -> Reply:
        """One attempt, at the given node or at any that is up."""
        link = http.client.HTTPConnection(self.ip(node or random.choice(self.up())), 7400, timeout=11)
        with suppress(OSError, http.client.HTTPException), closing(link):
            link.request(method, path, body, headers or {})
            reply = link.getresponse()
            return Reply(reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read())
        return Reply(0, {}, b"")

    def tool(self, *words: object) -> str:
        """What a command prints, on the clients' machine. Raises if it fails."""
        return run(*self.on(CLIENTS), self.binary, *words, "--endpoint", self.url(self.up()[0]))

    def status(self, node: int | None = None) -> dict[str, Any]:
        """Empty if there was no answer."""
        reply = self.call("GET", "/v1/status", node=node)
        status: dict[str, Any] = json.loads(reply.body) if reply.status == 200 else {}
        return status

    def healthy(self, seconds: float = 60) -> None:
        def is_healthy() -> bool:
            status = self.status(self.up()[0])
            seen = {node["name"] for node in status.get("nodes", ()) if node["up"]}
            is_whole = status.get("health") == "healthy" and seen == {f"n{node}" for node in self.up()}
            return is_whole and all(self.call("GET", "/readyz", node=node).status == 200 for node in self.up())

        wait_for("a healthy cluster", is_healthy, seconds)

    def settle(self, seconds: float = 90) -> None:
        """Waits, for that long at most, until no range has moved for 5 s."""
        end, quiet_s = time.time() + seconds, 0
        while quiet_s < 5 and time.time() < end:
            status = self.status(self.up()[0])
            quiet_s = quiet_s + 1 if status.get("health") == "healthy" and not status["ranges_moving"] else 0
            time.sleep(1)

    def routes(self) -> list[Route]:
        """Those of the users' keys."""

        def ask() -> bytes | None:
            reply = self.call("GET", "/v1/routes")
            return reply.body if reply.status == 200 else None

        def route(it: dict[str, Any]) -> Route:
            number = {self.url(node): node for node in self.nodes}
            nodes = sorted(number[url] for url in it["replicas"])
            return Route(it.get("start", ""), it.get("end"), nodes, number.get(it.get("leader", "")))

        return [route(it) for it in json.loads(wait_for("the routes", ask, 30))["routes"]]

    def leads(self) -> dict[int, int]:
        """How many ranges each node leads."""
        leaders = [route.leader for route in self.routes()]
        return {node: leaders.count(node) for node in self.nodes}

    def metric(self, node: int, name: str) -> float:
        text = self.call("GET", "/metrics", node=node).body.decode()
        return sum(map(float, re.findall(rf"(?m)^oncekv_{name}(?:{{.*}})? (\S+)", text)))

    def total(self, name: str) -> float:
        return sum(self.metric(node, name) for node in self.up())

    def proc(self, node: int, name: str) -> str:
        return Path(f"/proc/{self.processes[node].pid}", name).read_text()

    def cpu_s(self, node: int) -> float:
        return sum(map(int, self.proc(node, "stat").rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def memory_mib(self, node: int) -> int:
        return int(self.proc(node, "status").partition("RssAnon:")[2].split()[0]) >> 10
