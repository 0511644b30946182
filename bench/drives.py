#!/usr/bin/env python3
"""For docs/internals/drives.md: three nodes, each with uncapped flash and four disks that charge for seeks. Needs root."""

import argparse
import csv
import shutil
import signal
import statistics
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import hard_disk
from cluster import Cluster, Figures
from disk import MKFS, make_disk, run

DRIVES = 4
FLASH_SHARE = 0.03
MEAN_BYTES = 150_000
# The seconds of a steady phase that are left out, while the disks begin to charge.
WARM_UP_S = 2
# Until a node has forgotten a load, copies keep to their budget beside saves.
REST_S = 10


class Rig(Cluster):
    def __init__(self, options: Namespace) -> None:
        super().__init__(options)
        self.drives: list[hard_disk.HardDisk] = []
        self.drive_bytes = int(options.drive_gib * 2**30)
        self.flash_bytes = int(FLASH_SHARE * DRIVES * self.drive_bytes) >> 20 << 20

    def begin(self, has_drives: bool = True) -> None:
        """Without drives, the flash is as large as they would be."""
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-", dir=self.options.dir)))
        program, file_system = hard_disk.build(self.dir), self.options.fs
        for node in range(1, self.options.nodes + 1):
            flash_bytes = self.flash_bytes if has_drives else DRIVES * self.drive_bytes
            self.disks.append(self.enter_context(make_disk(self.dir / f"n{node}", flash_bytes, "ext4", 0)))
            for drive in range(1, DRIVES * has_drives + 1):
                made = hard_disk.make_hard_disk(
                    program, self.dir / f"n{node}-drive{drive}", self.drive_bytes, file_system
                )
                self.drives.append(self.enter_context(made))
        self.launch(self.options.nodes, (), DRIVES * has_drives)
        self.callback(self.charge, False)
        while any(drive["state"] != "up" for node in self.status()["nodes"] for drive in node["drives"]):
            time.sleep(0.1)

    def charge(self, is_on: bool = True) -> None:
        for drive in self.drives:
            drive.charge(is_on)

    def totals(self) -> dict[str, float]:
        """Of all drives."""
        counts = [drive.counts() for drive in self.drives]
        return {name: float(sum(it[name] for it in counts)) for name in counts[0]} | {"s": time.monotonic()}

    def since(self, before: dict[str, float]) -> dict[str, float]:
        return {name: total - before[name] for name, total in self.totals().items()}

    def load(self, size_bytes: float, more: str = "") -> Figures:
        return checked(self.bench(f"--load={int(size_bytes)} --steady=0 --workers=128 {more}"), "load")

    def steady(self, arguments: str, at: dict[int, Callable[[], object]]) -> Figures:
        """Loads ten times the flash at no charge. Each action runs at its second of the steady phase."""

        def each_second(figures: Figures) -> None:
            if figures["phase"] == "steady":
                self.charge() if figures["second"] == 1 else at.get(figures["second"], lambda: None)()

        common = f"--load={10 * self.flash_bytes} --steady=1TB --zipf=0 --trace={self.dir}/ops.csv"
        return checked(self.bench(f"{common} {arguments}", each_second), "steady")

    def times_ms(self, kind: str, start: float, end: float) -> list[float]:
        """Of the operations that began between these times of day."""
        with (self.dir / "ops.csv").open() as trace:
            ops = (
                it for it in csv.DictReader(trace) if it["kind"] == kind and start <= float(it["began_unix_s"]) < end
            )
            return [1000 * float(it["seconds"]) for it in ops]

    def label(self, node: int, *drives: hard_disk.HardDisk) -> None:
        run(
            self.options.binary, "init", f"--config={self.dir}/n{node + 1}.toml", "--drive", *(it.path for it in drives)
        )

    def seconds_until_whole(self) -> float:
        """From now, though the status takes a moment to show the fault."""
        began = time.monotonic()
        while self.status()["health"] == "healthy":
            time.sleep(0.1)
        if self.until_healthy(600) is None:
            raise RuntimeError(f"the status is still {self.status()}")
        return time.monotonic() - began


def checked(phases: dict[str, Figures], phase: str) -> Figures:
    if "FAILED" in phases:
        faults = {name: (it.get("errors"), it.get("wrong")) for name, it in phases.items()}
        raise RuntimeError(f"requests failed, or got wrong answers: {faults}")
    return phases[phase]


def p99(times: list[float]) -> float:
    return statistics.quantiles(times, n=100)[-1]


def arms(rig: Rig, used: dict[str, float]) -> Figures:
    each = len(rig.drives) * used["s"]
    return {"arm_busy": used["busy_ms"] / 1000 / each, "seeks_per_s": used["seeks"] / each}


def an_import(rig: Rig) -> Figures:
    """Ten times the flash. What the flash still holds at the end does not count towards the drives' speed."""
    rig.begin()
    rig.charge()
    before = rig.totals()
    load = rig.load(10 * rig.flash_bytes)
    used, nodes = rig.since(before), rig.status()["nodes"]
    moved_bytes = sum(drive["live_bytes"] for node in nodes for drive in node["drives"])
    return {
        "clients_MB_s": load["put_mb_per_s"],
        "each_drive_MB_s": moved_bytes / 1e6 / load["seconds"] / len(rig.drives),
        "to_flash": load["worst_disk_bytes"] / load["acked_bytes"],
        "to_drives": rig.since(before)["written_bytes"] / moved_bytes,
        "put_p99_ms": load["latency"]["put"]["p99_ms"],
        "peak_MiB": load["peak_memory_bytes"] >> 20,
    } | arms(rig, used)


def overwrites(rig: Rig) -> Figures:
    """Even overwrites at 75% full. The disks charge nothing until space is level, after --turnovers of all values."""
    rig.begin()
    live_bytes = 0.75 * sum(drive["capacity_bytes"] for drive in rig.status()["nodes"][0]["drives"])
    acked_bytes, marks = 0, []

    def each_second(figures: Figures) -> None:
        nonlocal acked_bytes
        acked_bytes += figures["acked_bytes"] * (figures["phase"] == "steady")
        if acked_bytes > rig.options.turnovers * live_bytes:
            rig.charge()
            marks.append(rig.totals() | {"acked_bytes": acked_bytes})

    steady_bytes = int((rig.options.turnovers + 0.5) * live_bytes)
    arguments = f"--load={int(live_bytes)} --steady={steady_bytes} --zipf=0 --mix=put=1 --workers=128"
    checked(rig.bench(arguments, each_second), "steady")
    used = {name: last - marks[WARM_UP_S][name] for name, last in marks[-1].items()}
    return {
        "each_drive_MB_s": used["acked_bytes"] / 1e6 / used["s"] / DRIVES,
        "to_drives": used["written_bytes"] / rig.options.nodes / used["acked_bytes"],
        "read": used["read_bytes"] / rig.options.nodes / used["acked_bytes"],
    } | arms(rig, used)


def autosaves(rig: Rig) -> Figures:
    """As fast as they go, beside even overwrites of ten times the flash at 40 MB/s. Then the same with flash alone."""
    if not rig.options.text:
        raise SystemExit("autosaves needs --text")
    saves = f"--workload=autosave --text={rig.options.text} --sessions=1000 --load=40MB --steady=1TB --workers=128"
    seconds = rig.options.seconds

    def trial(rig: Rig, has_drives: bool) -> Figures:
        rig.begin(has_drives)
        runs: list[Future[dict[str, Figures]]] = []
        with ThreadPoolExecutor() as pool:
            start = {WARM_UP_S: lambda: runs.append(pool.submit(rig.bench, f"{saves} --duration={seconds}s"))}
            rig.steady(
                f"--mix=put=1 --rate={40_000_000 // MEAN_BYTES} --duration={seconds + 2 * WARM_UP_S}s", dict(start)
            )
        return checked(runs[0].result(), "steady")

    with Rig(rig.options) as first:
        tiered = trial(first, True)
    alone = trial(rig, False)
    return {
        "per_s": tiered["puts_per_s"],
        "of_flash_alone": tiered["puts_per_s"] / alone["puts_per_s"],
        "p99_ms": tiered["latency"]["put"]["p99_ms"],
        "p99_of_flash_alone": tiered["latency"]["put"]["p99_ms"] / alone["latency"]["put"]["p99_ms"],
    }


def gets(rig: Rig) -> Figures:
    """Even gets, as fast as they go. Only those that reach a drive count, by the bytes that the drives read."""
    rig.begin()
    marks, seconds = [], rig.options.seconds
    at = dict.fromkeys((WARM_UP_S, WARM_UP_S + seconds), lambda: marks.append(rig.totals()))
    steady = rig.steady(f"--mix=get=1 --workers=96 --duration={seconds + 2 * WARM_UP_S}s", dict(at))
    used = {name: last - marks[0][name] for name, last in marks[1].items()}
    mean_bytes = steady["read_mb_per_s"] * 1e6 / steady["ops_per_s"]
    return {"each_drive_per_s": used["read_bytes"] / mean_bytes / used["s"] / len(rig.drives)} | arms(rig, used)


def gets_beside_moves(rig: Rig) -> Figures:
    """About 50 gets a second reach each drive, while an import of ten times the flash goes as fast as it can."""
    rig.begin()
    runs: list[Future[tuple[float, Figures, float]]] = []
    with ThreadPoolExecutor() as pool:

        def move() -> None:
            runs.append(pool.submit(lambda: (time.time(), rig.load(10 * rig.flash_bytes), time.time())))

        rig.steady(f"--mix=get=1 --rate={55 * len(rig.drives)} --workers=256 --duration=20s", {WARM_UP_S: move})
    began, load, ended = runs[0].result()
    return {"get_p99_ms": p99(rig.times_ms("get", began, ended)), "import_MB_s": load["put_mb_per_s"]}


def streams(rig: Rig) -> Figures:
    """In MB/s of live values: `verify`, a backup into one file, and the refill of a node whose flash and drives are new."""
    rig.begin()
    live_mb = rig.load(10 * rig.flash_bytes)["acked_bytes"] / 1e6
    figures: Figures = {}
    rig.until_healthy()
    rig.charge()
    for name, words in (("verify", []), ("backup", ["", f"{rig.dir}/backup.tar"])):
        before = rig.totals()
        rig.command(name, *words)
        used = rig.since(before)
        figures |= {name: live_mb / used["s"], f"{name}_read": used["read_bytes"] / 1e6 / live_mb}
        figures[f"{name}_arm_busy"] = arms(rig, used)["arm_busy"]
    (rig.dir / "backup.tar").unlink()
    rig.kill(0)
    time.sleep(1)
    for folder in (rig.disks[0].path, *(drive.path for drive in rig.drives[:DRIVES])):
        empty(folder)
    rig.label(0, *rig.drives[:DRIVES])
    rig.restart(0)
    rig.endpoint = rig.endpoint.split(",", 1)[1]
    return figures | {"refill": live_mb / rig.seconds_until_whole()}


def a_hang(rig: Rig) -> Figures:
    """One drive hangs for 10 s, beside 300 gets and 300 puts a second."""
    rig.begin()
    times = []

    def mark(hangs: bool) -> None:
        times.append(time.time())
        rig.drives[0].charge(hangs=hangs)

    at: dict[int, Callable[[], object]] = {2: lambda: mark(False), 8: lambda: mark(True), 18: lambda: mark(False)}
    rig.steady("--mix=put=1,get=1 --rate=600 --workers=256 --duration=19s", at)
    return {
        "slowest_get_ms": max(rig.times_ms("get", *times[1:])),
        "put_p99_ms": p99(rig.times_ms("put", *times[1:])),
        "put_p99_before_ms": p99(rig.times_ms("put", *times[:2])),
        "healthy_after_s": rig.until_healthy(),
    }


def a_loss(rig: Rig) -> Figures:
    """A drive that is half full is replaced by a new one. The time runs from its label until the cluster is healthy."""
    rig.begin()
    rig.load(0.5 * DRIVES * rig.drive_bytes)
    rig.until_healthy()
    lost_mb = rig.status()["nodes"][0]["drives"][0]["live_bytes"] / 1e6
    empty(rig.drives[0].path)
    while rig.status()["health"] == "healthy":
        time.sleep(0.1)
    time.sleep(REST_S)
    rig.charge()
    rig.label(0, rig.drives[0])
    before = rig.totals()
    seconds = rig.seconds_until_whole()
    used = rig.since(before)
    rig.charge(False)
    rig.command("verify")
    return {"lost_MB": lost_mb, "repair_MB_s": lost_mb / seconds, "read": used["read_bytes"] / 1e6 / lost_mb} | arms(
        rig, used
    )


def empty(folder: Path) -> None:
    """The label goes first, or its node might mend it."""
    for entry in sorted(folder.iterdir(), key=lambda entry: entry.stem != "label"):
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


TRIALS: dict[str, Callable[[Rig], Figures]] = {
    "import": an_import,
    "overwrites": overwrites,
    "autosaves": autosaves,
    "gets": gets,
    "gets-beside-moves": gets_beside_moves,
    "streams": streams,
    "hang": a_hang,
    "loss": a_loss,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("trials", nargs="+", choices=TRIALS, metavar="TRIAL", help=", ".join(TRIALS))
    parser.add_argument("--binary", default="target/release/oncekv", help="the build to measure")
    parser.add_argument(
        "--dir", default="/dev/shm", help="where the disks' images go; it must be far quicker than they are"
    )
    parser.add_argument("--port", type=int, default=7400, help="as for `oncekv dev`")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `oncekv dev`")
    parser.add_argument("--text", help="for autosaves: a file or a folder, as for `oncekv bench`")
    parser.add_argument("--fs", choices=MKFS, default="ext4", help="the drives' file system")
    parser.add_argument("--drive-gib", type=float, default=2, help="each drive's size; the flash and the data follow")
    parser.add_argument("--nodes", type=int, default=3, help="one will do for import, overwrites and gets")
    parser.add_argument("--seconds", type=int, default=10, help="for autosaves and gets")
    parser.add_argument("--turnovers", type=float, default=1.5, help="for overwrites")
    parser.set_defaults(node_binary=None, memory_gib=None)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for name in options.trials:
        with Rig(options) as rig:
            figures = TRIALS[name](rig)
        print(name, *(f"{what}={value and round(value, 2)}" for what, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
