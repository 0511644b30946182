#!/usr/bin/env python3
"""Compares ways to free dead space on a drive, with files alone, on a disk that charges for seeks. Needs root.

Values are overwritten evenly, at no charge until the space has aged. journal/drives.md has the results.
"""

import argparse
import ctypes
import mmap
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import hard_disk
from disk import MKFS

BLOCK, MIB = 4096, 1 << 20
STEP_BYTES = 16 * MIB
PUNCH_HOLE = 3
BUFFER = memoryview(mmap.mmap(-1, 4 * STEP_BYTES))
LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(eq=False)
class File:
    path: Path
    handle: int
    len_bytes: int = 0
    backed_bytes: int = 0
    live_bytes: int = 0
    # By offset: the length and the key.
    extents: dict[int, tuple[int, int]] = field(default_factory=dict)

    def holes(self) -> Iterator[tuple[int, int]]:
        end = 0
        for offset, (len_bytes, _) in [*sorted(self.extents.items()), (self.len_bytes, (0, 0))]:
            if offset > end:
                yield end, offset - end
            end = offset + len_bytes


class Drive:
    """Frees space by copying the survivors of the deadest file, as the store does."""

    def __init__(self, path: Path) -> None:
        space = os.statvfs(path)
        self.path, self.capacity_bytes = path, space.f_bavail * space.f_frsize
        self.files: list[File] = []
        self.open: dict[bool, File] = {}
        self.sizes: list[int] = []
        self.places: dict[int, list[tuple[File, int]]] = {}
        self.files_made = 0

    def free_bytes(self) -> int:
        return self.capacity_bytes - sum(file.backed_bytes for file in self.files)

    def put(self, keys: list[int]) -> None:
        while self.free_bytes() < self.capacity_bytes // 20:
            self.free()
        self.append(keys, is_copy=False)

    def kill(self, key: int) -> None:
        for file, offset in self.places.pop(key, []):
            file.live_bytes -= file.extents.pop(offset)[0]

    def place(self, key: int, file: File, offset: int, len_bytes: int) -> None:
        file.extents[offset] = (len_bytes, key)
        file.live_bytes += len_bytes
        self.places.setdefault(key, []).append((file, offset))

    def append(self, keys: list[int], is_copy: bool) -> None:
        file = self.open.get(is_copy)
        if not file or file not in self.files or file.len_bytes + STEP_BYTES // 2 > self.capacity_bytes // 64:
            self.files_made += 1
            path = self.path / str(self.files_made)
            file = self.open[is_copy] = File(path, os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT))
            self.files.append(file)
        start = file.len_bytes
        for key in keys:
            self.kill(key)
            self.place(key, file, file.len_bytes, self.sizes[key])
            file.len_bytes += self.sizes[key]
        file.backed_bytes += file.len_bytes - start
        for offset in range(start, file.len_bytes, MIB):
            os.pwrite(file.handle, BUFFER[: min(MIB, file.len_bytes - offset)], offset)
        os.fdatasync(file.handle)

    def free(self) -> None:
        self.copy(min(self.files, key=lambda file: file.live_bytes / file.backed_bytes))

    def copy(self, file: File) -> None:
        self.read_all(file)
        self.files.remove(file)
        for keys in self.steps(iter([key for _, (_, key) in sorted(file.extents.items())])):
            self.append(keys, is_copy=True)
        os.close(file.handle)
        file.path.unlink()
        folder = os.open(self.path, os.O_RDONLY)
        os.fsync(folder)
        os.close(folder)

    def read_all(self, file: File) -> int:
        start = 0
        for offset, len_bytes in [*(hole for hole in file.holes() if hole[1] > MIB), (file.len_bytes, 0)]:
            for at in range(start, offset, STEP_BYTES):
                os.preadv(file.handle, [BUFFER[: min(STEP_BYTES, offset - at)]], at)
            start = offset + len_bytes
        return file.live_bytes

    def get(self, key: int) -> None:
        for file, offset in self.places[key]:
            os.preadv(file.handle, [BUFFER[: file.extents[offset][0]]], offset)

    def steps(self, keys: Iterator[int]) -> Iterator[list[int]]:
        step, step_bytes = [], 0
        for key in keys:
            step.append(key)
            step_bytes += self.sizes[key]
            if step_bytes >= STEP_BYTES:
                yield step
                step, step_bytes = [], 0
        if step:
            yield step


class Punching(Drive):
    """Gives dead runs back to the file system. Only a file that is under a quarter full is copied."""

    def free(self) -> None:
        file = max(self.files, key=lambda file: file.backed_bytes - file.live_bytes)
        if file.live_bytes < file.len_bytes // 4:
            return self.copy(file)
        for offset, len_bytes in file.holes():
            if LIBC.fallocate(file.handle, PUNCH_HOLE, ctypes.c_long(offset), ctypes.c_long(len_bytes)):
                raise OSError(ctypes.get_errno(), "a hole could not be punched")
        os.fsync(file.handle)
        file.backed_bytes = file.live_bytes


class Reusing(Drive):
    """Writes new values over dead ones, through the deadest file in order. A value is split only if none of a step fits."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.holes: list[tuple[File, int, int]] = []

    def put(self, keys: list[int]) -> None:
        if self.free_bytes() >= self.capacity_bytes // 20:
            return self.append(keys, is_copy=False)
        left, written = sorted(((self.sizes[key], key) for key in keys), reverse=True), set()
        for key in keys:
            self.kill(key)
        while left:
            if not self.holes:
                deadest = max(self.files, key=lambda file: file.backed_bytes - file.live_bytes)
                self.holes = [(deadest, *hole) for hole in deadest.holes()][::-1]
            file, start, len_bytes = self.holes.pop()
            end = start
            while fit := next((it for it in left if end + it[0] <= start + len_bytes), None):
                left.remove(fit)
                self.place(fit[1], file, end, fit[0])
                end += fit[0]
            if end == start and left and len_bytes >= 16 * BLOCK:
                rest_bytes, key = left.pop()
                self.place(key, file, start, len_bytes)
                left.append((rest_bytes - len_bytes, key))
                end += len_bytes
            if end > start:
                os.pwrite(file.handle, BUFFER[: end - start], start)
                written.add(file)
        for file in written:
            os.fdatasync(file.handle)


WAYS = {"copy": Drive, "punch": Punching, "reuse": Reusing}


def trial(drive: Drive, disk: hard_disk.HardDisk, options: argparse.Namespace) -> str:
    dice, live_bytes = random.Random(1), 0
    while live_bytes < options.full * drive.capacity_bytes:
        drive.sizes.append(-(-int(min(2e6, max(8e3, dice.lognormvariate(11.25, 1.2)))) // BLOCK) * BLOCK)
        live_bytes += drive.sizes[-1]
    for keys in drive.steps(iter(range(len(drive.sizes)))):
        drive.put(keys)

    def overwrite(wanted_bytes: float) -> int:
        steps, done_bytes = drive.steps(iter(lambda: dice.randrange(len(drive.sizes)), -1)), 0
        while done_bytes < wanted_bytes:
            drive.put(keys := list(set(next(steps))))
            done_bytes += sum(drive.sizes[key] for key in keys)
        return done_bytes

    def per_second(work: Callable[[], int]) -> tuple[float, float]:
        """With the bytes that were written for each."""
        before, began = disk.counts()["written_bytes"], time.monotonic()
        amount = work()
        return amount / (time.monotonic() - began), (disk.counts()["written_bytes"] - before) / amount

    overwrite(options.turnovers * live_bytes)
    disk.charge()
    puts, written = per_second(lambda: overwrite(live_bytes / 2))
    gets, _ = per_second(lambda: len(list(map(drive.get, dice.sample(range(len(drive.sizes)), 1000)))))
    scrub, _ = per_second(lambda: sum(map(drive.read_all, dice.sample(drive.files, 12))))
    return f"MB_s={puts / 1e6:.0f} written={written:.2f} gets_s={gets:.0f} in_file_order_MB_s={scrub / 1e6:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("ways", nargs="+", choices=WAYS)
    parser.add_argument("--dir", default="/dev/shm", help="where the disk's image goes")
    parser.add_argument("--fs", choices=MKFS, default="ext4")
    parser.add_argument("--drive-gib", type=float, default=2)
    parser.add_argument("--full", type=float, default=0.75, help="the share of the drive that is live")
    parser.add_argument("--turnovers", type=float, default=5, help="of all values, before the measurement")
    options = parser.parse_args()
    for way in options.ways:
        with tempfile.TemporaryDirectory(prefix="oncekv-", dir=options.dir) as folder:
            program, size_bytes = hard_disk.build(Path(folder)), int(options.drive_gib * 2**30)
            with hard_disk.make_hard_disk(program, Path(folder) / "drive", size_bytes, options.fs) as disk:
                drive = WAYS[way](disk.path)
                try:
                    print(way, trial(drive, disk, options), flush=True)
                finally:
                    for name in os.listdir("/proc/self/fd"):
                        if os.path.realpath(f"/proc/self/fd/{name}").startswith(f"{disk.path}/"):
                            os.close(int(name))


if __name__ == "__main__":
    main()
