#!/usr/bin/env python3
"""Counts what three nodes spend on one operation, stage by stage.

The nodes run under Valgrind's callgrind, with their folders in memory. A library's work goes to the stage that called it.
With --loop, three nodes without front ends or sockets take turns on one thread, by a clock of their own. Those counts
don't depend on how busy the machine is. Build that with `cargo build --release -p oncekv-host --example loop_cost`.
With --native they run at full speed instead, and each kind of thread gives its CPU time and its wake-ups.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Table = defaultdict[str, Counter[str]]

S3_PORT_OFFSET = 1000
PUTS = "--size=8KiB --mix=put=100 --zipf=0"
SAVES = "--workload=autosave --sessions={sessions} --text={text}"
CASES = {
    "put": PUTS,
    "keyed": f"{PUTS} --exactly-once",
    "autosave": SAVES,
    "whole-autosave": f"{SAVES} --whole",
    "edit": f"{SAVES} --edits",
    "get": "--size=8KiB --mix=get=100",
    "document": "--size=150KB --mix=put=100 --zipf=0",
    "s3-put": f"{PUTS} --s3",
    "s3-get": "--size=8KiB --mix=get=100 --s3",
    "s3-autosave": f"{SAVES} --s3",
    "megabyte": "--size=1MB --mix=put=100 --zipf=0",
}
# A function belongs to the first stage that has its module.
STAGES = {
    "gate": "gate|access|runtime",
    "http": "http|api|large|s3",
    "links": "host::peers|wire",
    "disk": "host::disk",
    "door": "host",
    "codec": "codec",
    "index": "index",
    "storage": "storage",
    "replication": "replication|node::(replicas|shipping|records)",
    "requests": "node|placement",
}
# These go by the clock, or by checkpoints, which do at Valgrind's pace. So their cost for an operation says little.
TIMED = re.compile(
    r"tick|cleanup|heckpoint|Frozen|index::(folder|merge)|node::cluster|placement|watch_over|send_request"
    r"|Samples::top"
)
ALLOCATES = re.compile(r"(_rjem_(malloc|mallocx|calloc|realloc|rallocx)|.*::__rust_(alloc|alloc_zeroed|realloc))$")
COPIES = re.compile(r"__mem(cpy|move)_")
# Valgrind offers no wider store, and the tunable keeps glibc from `rep movsb`, which it would count byte by byte.
STORE_BYTES = 32
TUNABLES = "glibc.cpu.x86_rep_movsb_threshold=0x40000000:glibc.cpu.x86_rep_stosb_threshold=0x40000000"
CALLGRIND = "valgrind --tool=callgrind --quiet --trace-children=yes --instr-atstart=no"
COUNTED = "--collect-systime=yes --separate-callers=14 --separate-recs=1 --dump-line=no"


@contextmanager
def cluster(
    options: argparse.Namespace, folder: Path, wrapper: list[str], secrets: Path | None = None
) -> Iterator[list[int]]:
    """Gives the nodes' process ids. With the folder's `secrets`, they use TLS, and a stored access key is left there."""
    words = [options.binary, "dev", f"--dir={folder}", f"--port={options.port}", "--set=storage.capacity=8GiB"]
    words += ["--secure"] * bool(secrets)
    env = os.environ | ({"GLIBC_TUNABLES": TUNABLES} if wrapper else {})
    with subprocess.Popen([*wrapper, *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env) as dev:
        try:
            if not dev.stdout or not dev.stdout.readline().startswith(b"ready"):
                raise RuntimeError("the cluster did not start")
            if secrets:
                create_key(options, secrets)
            yield [int(path.read_text()) for path in folder.glob("n*.pid")]
        finally:
            dev.terminate()


def create_key(options: argparse.Namespace, secrets: Path) -> None:
    create = [options.binary, "key", "create", "bench", "--role=read-write", "--json"]
    created = subprocess.check_output([*create, *reach(options, secrets, "admin")])
    (secrets / "bench.key").write_text(json.loads(created)["token"])


def reach(options: argparse.Namespace, secrets: Path | None, key: str) -> list[str]:
    if not secrets:
        return [f"--endpoint=http://127.0.0.1:{options.port}"]
    return [
        f"--endpoint=https://127.0.0.1:{options.port}",
        f"--ca={secrets}/ca.crt",
        f"--token-file={secrets}/{key}.key",
    ]


def bench_words(options: argparse.Namespace, arguments: str, secrets: Path | None) -> list[str]:
    endpoint, scheme = reach(options, secrets, "bench"), "https" if secrets else "http"
    s3_urls = ",".join(f"{scheme}://127.0.0.1:{options.port + S3_PORT_OFFSET + node}" for node in range(3))
    return [
        "bench",
        "--keep",
        "--json",
        "--steady=9TB",
        *endpoint,
        *arguments.replace("--s3", f"--s3={s3_urls}").split(),
    ]


def drive(
    options: argparse.Namespace, arguments: str, mark: Callable[[int, bool], None], secrets: Path | None = None
) -> Any:
    """Calls `mark` with the client's id as the steady phase begins and ends. Gives its figures."""
    words = [options.client or options.binary, *bench_words(options, arguments, secrets)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as client:
        for figures in map(json.loads, client.stdout or []):
            if "second" not in figures:
                mark(client.pid, figures["phase"] == "steady")
        _, complaints = client.communicate()
    if client.returncode != 0:
        raise RuntimeError(complaints.decode())
    return figures


def operations_of(figures: Any) -> int:
    return sum(kind["ops"] for kind in figures["latency"].values())


def stage_of(callers: list[str]) -> str:
    if any(map(TIMED.search, callers)):
        return "timed"
    for function in callers:
        if "over_the_wire" in function:
            return "links"
        if "oncekv_" in function:
            for stage, modules in STAGES.items():
                if re.search(rf"oncekv_({modules})\b", function):
                    return stage
    return "runtime"


def read_dump(path: Path) -> Iterator[tuple[list[str], Counter[str]]]:
    """Costs, each with its function and then that one's callers."""
    names: dict[str, list[str]] = {}
    current: dict[str, list[str]] = {}
    events: list[str] = []
    lines = iter(path.read_text().splitlines())
    for line in lines:
        if line.startswith("events:"):
            events = line.split()[1:]
        elif named := re.match(r"(c?fn)=\((\d+)\) ?(.*)", line):
            current[named[1]] = names.setdefault(named[2], named[3].split("'"))
        elif line.startswith("calls="):
            next(lines)
            if ALLOCATES.match(current["cfn"][0]):
                yield current["fn"], Counter(allocations=int(line[6:].split()[0]))
        elif re.match(r"[\d+*-]", line):
            cost = Counter(dict(zip(events, map(int, line.split()[1:]), strict=False)))
            copied = STORE_BYTES * cost["Dw"] if COPIES.match(current["fn"][0]) else 0
            # Only under Valgrind is a look at the clock a system call.
            calls = "clock_reads" if "clock_gettime" in current["fn"][0] else "system_calls"
            yield current["fn"], Counter({"instructions": cost["Ir"], "bytes_copied": copied, calls: cost["sysCount"]})


def instrument(pid: int, is_end: bool) -> None:
    order = "off" if is_end else "on"
    subprocess.run(["vgdb", f"--pid={pid}", "instrumentation", order], check=True, capture_output=True)


def count(options: argparse.Namespace, case: str, folder: Path) -> None:
    def mark(_client: int, is_end: bool) -> None:
        for pid in pids:
            instrument(pid, is_end)

    wrapper = f"{CALLGRIND} {COUNTED} --callgrind-out-file={folder}/%p.out {'--cache-sim=yes' * options.copies}"
    with cluster(options, folder, wrapper.split()) as pids:
        load = f"--load=8MB --workers={options.workers or 32} --duration={options.seconds or 15}s"
        figures = drive(options, f"{CASES[case].format(sessions=100, text=options.text)} {load}", mark)
    show_counts(options, case, [folder / f"{pid}.out" for pid in pids], operations_of(figures))


def count_loop(options: argparse.Namespace, case: str, folder: Path) -> None:
    operations, dump = 5000, folder / "loop.out"
    wrapper = f"{CALLGRIND} {COUNTED} --callgrind-out-file={dump} {'--cache-sim=yes' * options.copies}"
    words = [*wrapper.split(), options.loop, str(folder), case, str(operations), str(options.workers or 24)]
    env = os.environ | {"GLIBC_TUNABLES": TUNABLES}
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, env=env) as nodes:
        assert nodes.stdin and nodes.stdout
        for is_end in (False, True):
            nodes.stdout.readline()
            instrument(nodes.pid, is_end)
            nodes.stdin.write(b"\n")
    show_counts(options, case, [dump], operations)


def show_counts(options: argparse.Namespace, case: str, dumps: list[Path], operations: int) -> None:
    stages: Table = defaultdict(Counter)
    functions: Table = defaultdict(Counter)
    for dump in dumps:
        for callers, cost in read_dump(dump):
            if (stage := stage_of(callers)) != "timed":
                stages[stage].update(cost)
                functions[next((it for it in callers if "oncekv_" in it), callers[0])].update(cost)
    columns = ["instructions", "allocations", "system_calls", "clock_reads", *["bytes_copied"] * options.copies]
    show(f"{case}: {operations:,} operations", stages, columns, operations, len(stages))
    if options.functions:
        show("function", functions, columns, operations, options.functions)


def threads(pid: int) -> Table:
    table: Table = defaultdict(Counter)
    for task in Path(f"/proc/{pid}/task").iterdir():
        status = dict(re.findall(r"(\w+):\s*(.*)", (task / "status").read_text()))
        cpu_ns = int((task / "schedstat").read_text().split()[0])
        table[status["Name"]].update(cpu_us=cpu_ns // 1000, wake_ups=int(status["voluntary_ctxt_switches"]))
    return table


def time_threads(options: argparse.Namespace, case: str, folder: Path) -> None:
    def mark(_client: int, is_end: bool) -> None:
        for pid in pids:
            for name, cost in threads(pid).items():
                table[name].update(cost) if is_end else table[name].subtract(cost)

    table: Table = defaultdict(Counter)
    with cluster(options, folder, []) as pids:
        load = f"--load=200MB --workers={options.workers or 256} --duration={options.seconds or 4}s"
        load += f" --rate={options.rate}" if options.rate else ""
        figures = drive(options, f"{CASES[case].format(sessions=2000, text=options.text)} {load}", mark)
    operations, seconds = operations_of(figures), figures["seconds"]
    show(f"{case}: {operations / seconds:,.0f} a second", table, ["cpu_us", "wake_ups"], operations, len(table))


def show(title: str, table: Table, columns: list[str], operations: int, most_rows: int) -> None:
    rows = sorted(table.items(), key=lambda row: -row[1][columns[0]])[:most_rows]
    print("".join(f"{column.replace('_', ' '):>14}" for column in columns), "", title)
    for name, cost in [*rows, ("all", sum(table.values(), Counter[str]()))]:
        each = [cost[column] / operations for column in columns]
        if each[0] >= 0.05:
            print("".join(f"{it:14,.{0 if it >= 100 else 2}f}" for it in each), "", name, flush=True)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--client", help="another build, for `oncekv bench`")
    parser.add_argument("--text", default=Path(__file__).parents[1] / "crates", help="what drafts are cut from")
    parser.add_argument("--port", type=int, default=7400)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--binary", default="target/release/oncekv")
    add_options(parser)
    parser.add_argument("--workers", type=int, help="operations at a time; with few, little is done in batches")
    parser.add_argument("--seconds", type=int)
    parser.add_argument("--functions", type=int, metavar="N", help="also list our N dearest functions")
    parser.add_argument("--copies", action="store_true", help="count the bytes copied too, which is slower")
    parser.add_argument("--loop", nargs="?", const="target/release/examples/loop_cost", metavar="PROGRAM")
    parser.add_argument("--native", action="store_true")
    parser.add_argument("--rate", type=int, help="with --native: operations a second, for a part load")
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory(prefix="oncekv-", dir="/dev/shm") as folder:
            (time_threads if options.native else count_loop if options.loop else count)(options, case, Path(folder))


if __name__ == "__main__":
    main()
