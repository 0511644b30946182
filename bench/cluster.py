"""Nodes on fresh disks, and `oncekv bench` against them. Whatever is started here is stopped here."""

import json
import os
import signal
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from disk import Disk, make_disk, run

Figures = dict[str, Any]
Results = dict[str, Figures]


@contextmanager
def memory_limit(gib: float) -> Iterator[Path]:
    """A control group inside our own. Its limit counts the page cache too."""
    own = Path("/proc/self/cgroup").read_text().split(":memory:")[1].splitlines()[0]
    group = Path(tempfile.mkdtemp(prefix="oncekv-", dir=f"/sys/fs/cgroup/memory{own}"))
    try:
        (group / "memory.limit_in_bytes").write_text(str(int(gib * 2**30)))
        yield group
    finally:
        group.rmdir()


class Cluster(ExitStack):
    def __init__(self, options: Namespace, is_secure: bool = False) -> None:
        super().__init__()
        self.options = options
        self.is_secure = is_secure
        self.endpoint = ""
        self.pids: list[int] = []
        self.disks: list[Disk] = []

    def make_disks(self, nodes: int = 3, capped: bool = True) -> None:
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-", dir=self.options.dir)))
        size_bytes, mib_per_s = int(self.options.disk_gib * 1024) << 20, self.options.disk_mib_s if capped else 0
        made = (make_disk(self.dir / f"n{n + 1}", size_bytes, self.options.fs, mib_per_s) for n in range(nodes))
        self.disks = [self.enter_context(disk) for disk in made]

    def start(self, nodes: int = 3, capped: bool = True, setting: tuple[str, ...] = (), zones: int = 0) -> None:
        if self.options.endpoint:
            self.endpoint = self.options.endpoint
            return
        self.make_disks(nodes, capped)
        if zones:
            self.assign_zones(nodes, zones)
        self.launch(nodes, setting)

    def assign_zones(self, nodes: int, zones: int) -> None:
        """A first run writes the nodes' settings, and later ones keep them."""
        dev = self.run_dev(nodes, ())
        dev.terminate()
        dev.wait()
        for n in range(nodes):
            path = self.dir / f"n{n + 1}.toml"
            others = [line for line in path.read_text().splitlines(keepends=True) if not line.startswith("zone ")]
            path.write_text("".join([f'zone = "z{n % zones}"\n', *others]))

    def run_dev(self, nodes: int, setting: tuple[str, ...], drives: int = 0) -> subprocess.Popen[str]:
        settings = [f"--set={it}" for it in (*setting, *self.options.set)] + [f"--drives={drives}"] * (drives > 0)
        settings += ["--secure"] * self.is_secure
        dev = self.spawn("dev", f"--nodes={nodes}", f"--dir={self.dir}", f"--port={self.options.port}", *settings)
        if not dev.stdout or not dev.stdout.readline().startswith("ready"):
            raise RuntimeError("the cluster did not start")
        return dev

    def start_in_memory(self, nodes: int = 3) -> None:
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-", dir="/dev/shm")))
        self.launch(nodes, (f"storage.capacity={int(self.options.disk_gib * 1024)}MiB",))

    def start_on_stand_ins(self, nodes: int = 3) -> None:
        """ext4 on loop devices over memory. The node pins and submits, and a kernel worker copies, as a drive would."""
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-", dir="/dev/shm")))
        size_bytes = int(self.options.disk_gib * 1024) << 20
        made = (make_disk(self.dir / f"n{n + 1}", size_bytes, "ext4", 0) for n in range(nodes))
        self.disks = [self.enter_context(disk) for disk in made]
        self.launch(nodes, ())

    def launch(self, nodes: int, setting: tuple[str, ...], drives: int = 0) -> None:
        limits = [self.enter_context(memory_limit(gib)) for gib in [self.options.memory_gib] * nodes if gib]
        self.run_dev(nodes, setting, drives)
        scheme = "https" if self.is_secure else "http"
        self.endpoint = ",".join(f"{scheme}://127.0.0.1:{self.options.port + n}" for n in range(nodes))
        self.pids = [int((self.dir / f"n{n + 1}.pid").read_text()) for n in range(nodes)]
        for limit, pid in zip(limits, self.pids, strict=False):
            (limit / "cgroup.procs").write_text(str(pid))

    def spawn(self, *words: str, client: bool = False) -> subprocess.Popen[str]:
        binary = self.options.binary if client else self.options.node_binary or self.options.binary
        process = self.enter_context(subprocess.Popen([binary, *words], stdout=subprocess.PIPE, text=True))
        self.callback(process.wait)
        self.callback(process.terminate)
        return process

    def kill(self, node: int) -> None:
        os.kill(self.pids[node], signal.SIGKILL)

    def restart(self, node: int) -> None:
        self.pids[node] = self.spawn("serve", f"--config={self.dir}/n{node + 1}.toml").pid

    def command(self, *words: str) -> str:
        """With the nodes' own build, since another may not read their status."""
        return run(self.options.node_binary or self.options.binary, *words, f"--endpoint={self.endpoint}", "--json")

    def status(self) -> Figures:
        status: Figures = json.loads(self.command("status"))
        return status

    def until_healthy(self, limit_s: float = 60) -> float | None:
        """The seconds until every replica had caught up."""
        began = time.monotonic()
        while time.monotonic() - began < limit_s:
            if self.status()["health"] == "healthy":
                return round(time.monotonic() - began, 1)
            time.sleep(0.2)
        return None

    def gigabytes(self, on_reference_disk: float) -> str:
        """A size that fills the same share of these disks."""
        return f"{round(on_reference_disk * 1e9 * self.options.disk_gib / 4)}"

    def bench(self, arguments: str, each_second: Callable[[Figures], None] = lambda _: None) -> dict[str, Figures]:
        """Each phase's figures. Its `series` has those of each second, and its `counts` each disk's."""
        probes = [f"--disk={disk.path}" for disk in self.disks] + [f"--pid={pid}" for pid in self.pids]
        words = ["bench", "--keep", "--json", f"--endpoint={self.endpoint}", *probes, *arguments.split()]
        before = [disk.counts() for disk in self.disks]
        process = self.spawn(*words, client=True)
        phases: dict[str, Figures] = {}
        series: list[Figures] = []
        for line in process.stdout or []:
            figures = json.loads(line) | {"counts": [disk.counts() for disk in self.disks]}
            if "second" in figures:
                series.append(figures)
                each_second(figures)
            else:
                pairs = zip(before, figures["counts"], strict=True)
                written = (last["written_bytes"] - first["written_bytes"] for first, last in pairs)
                phases[figures["phase"]] = figures | {"series": series, "worst_disk_bytes": max(written, default=0)}
                before = figures["counts"]
                series = []
        if process.wait() != 0:
            phases["FAILED"] = {"arguments": arguments}
        return phases
