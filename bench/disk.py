"""A disk of its own for one node: a loop device that the kernel caps and counts. Needs root and cgroup v1 blkio."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

REFERENCE_MIB_PER_S = 100
CAP_OPS_PER_S = 3000
SECTOR_BYTES = 512
MKFS = {
    "ext4": ["mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=0,lazy_journal_init=0"],
    "xfs": ["mkfs.xfs", "-q"],
}


def run(*command: object) -> str:
    """The command's output. Raises if it fails."""
    return subprocess.run([str(word) for word in command], check=True, stdout=subprocess.PIPE, text=True).stdout


@dataclass
class Disk:
    path: Path
    device: Path

    def _attribute(self, name: str) -> str:
        return Path("/sys/block", self.device.name, name).read_text().strip()

    def cap(self, mib_per_s: int) -> None:
        """Zero lifts the caps."""
        for way in ("read", "write"):
            for unit, limit in (("bps", mib_per_s << 20), ("iops", CAP_OPS_PER_S)):
                rule = Path(f"/sys/fs/cgroup/blkio/blkio.throttle.{way}_{unit}_device")
                rule.write_text(f"{self._attribute('dev')} {limit if mib_per_s else 0}")

    def used_percent(self) -> float:
        """As `df` gives it."""
        space = shutil.disk_usage(self.path)
        return 100 * space.used / (space.used + space.free)

    def counts(self) -> dict[str, int]:
        stat = [int(number) for number in self._attribute("stat").split()]
        space = os.statvfs(self.path)
        return {
            "read_bytes": stat[2] * SECTOR_BYTES,
            "reads": stat[0] + stat[1],
            # The cap counts requests before the kernel merges them.
            "writes": stat[4] + stat[5],
            "written_bytes": stat[6] * SECTOR_BYTES,
            "used_bytes": (space.f_blocks - space.f_bfree) * space.f_frsize,
        }


@contextmanager
def make_disk(path: Path, size_bytes: int, file_system: str, mib_per_s: int) -> Iterator[Disk]:
    """Mounts a fresh disk at `path`. Its image is a sparse file beside it."""
    image = path.with_suffix(".img")
    path.mkdir()
    run("truncate", "--size", size_bytes, image)
    with ExitStack() as undo:
        disk = Disk(path, Path(run("losetup", "--find", "--show", "--direct-io=on", image).strip()))
        undo.callback(run, "losetup", "--detach", disk.device)
        run(*MKFS[file_system], disk.device)
        run("mount", "-o", "noatime", disk.device, path)
        undo.callback(run, "umount", path)
        undo.callback(disk.cap, 0)
        disk.cap(mib_per_s)
        yield disk
