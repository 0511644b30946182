"""A disk that charges for seeks: ext4 or XFS on a loop device, on hard_disk.c. Needs root, `cc` and libfuse3-dev."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from disk import MKFS, run

SEEKS_PER_S, MIB_PER_S = 150, 200


@dataclass
class HardDisk:
    path: Path
    control: Path

    def charge(self, is_on: bool = True, hangs: bool = False) -> None:
        self.control.write_text(f"{SEEKS_PER_S * is_on} {MIB_PER_S * is_on} {int(hangs)}")

    def counts(self) -> dict[str, int]:
        names = ("seeks", "read_bytes", "written_bytes", "busy_ms")
        return dict(zip(names, map(int, self.control.read_text().split()), strict=True))


def build(folder: Path) -> Path:
    program = folder / "hard_disk"
    run("cc", "-O2", Path(__file__).with_suffix(".c"), "-lfuse3", "-o", program)
    return program


def unmount_once_free(path: Path) -> None:
    """A loop device lets go of its file a moment after it is detached."""
    for _ in range(100):
        if subprocess.run(["umount", "--quiet", path], check=False, stderr=subprocess.DEVNULL).returncode == 0:
            return
        time.sleep(0.1)
    run("umount", path)


@contextmanager
def make_hard_disk(program: Path, path: Path, size_bytes: int, file_system: str) -> Iterator[HardDisk]:
    """Mounts a fresh disk at `path`, which charges nothing yet. Its image is a sparse file beside it."""
    image, arm = path.with_suffix(".img"), path.with_suffix(".arm")
    for folder in (path, arm):
        folder.mkdir()
    run("truncate", "--size", size_bytes, image)
    with ExitStack() as undo:
        subprocess.run([program, image, arm], check=True)
        undo.callback(unmount_once_free, arm)
        device = run("losetup", "--find", "--show", arm / "disk").strip()
        undo.callback(run, "losetup", "--detach", device)
        run(*MKFS[file_system], device)
        run("mount", "-o", "noatime", device, path)
        undo.callback(unmount_once_free, path)
        disk = HardDisk(path, arm / "control")
        undo.callback(disk.charge, False)
        yield disk
