#!/usr/bin/env python3
"""Times each feature on real files, through HTTP, S3, the commands and the client, and prints milliseconds.

Each value is a passage of one of the files, under a new key. It checks every answer, and needs botocore.
"""

import argparse
import os
import random
import re
import shutil
import statistics
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

from interfaces import BUCKET, Api, Nodes, add_options, in_scratch_folder, s3_delete, s3_pages, timed

SIZES = {"40 KB": (40_000, 41), "400 KB": (400_000, 21), "15 MiB": (15 << 20, 5)}
LARGE_SIZES = {"40 MB": 40 * 10**6, "400 MB": 400 * 10**6}
FOLDER_FILES = (1_000, 10_000)
MEAN_FILE_BYTES = 40_000
RANGE_BYTES = 4096
PART_BYTES = 8 << 20
EDITS = {"Content-Type": "application/vnd.oncekv.edits"}


def each(name: str, works: Iterable[Callable[[], Any]]) -> list[Any]:
    """Prints the median time of the calls, without that of making them ready."""
    seconds, results = [], []
    for work in works:
        began = time.perf_counter()
        results.append(work())
        seconds.append(time.perf_counter() - began)
    print(f"{name}: {statistics.median(seconds) * 1000:.2f}", flush=True)
    return results


def passage(source: bytes, size: int) -> bytes:
    source *= -(-size // len(source))
    start = random.randrange(len(source) - size + 1)
    return source[start : start + size]


def put(api: Api, name: str, values: dict[str, bytes]) -> None:
    each(name, (api.prepare("PUT", api.path(key), value) for key, value in values.items()))


def get(api: Api, name: str, values: dict[str, bytes]) -> None:
    assert each(f"{name} get", (api.prepare("GET", api.path(key)) for key in values)) == list(values.values())
    spans = [(key, random.randrange(len(value) - RANGE_BYTES)) for key, value in values.items() for _ in range(3)]
    asks = (api.prepare("GET", api.path(key), Range=f"bytes={at}-{at + RANGE_BYTES - 1}") for key, at in spans)
    assert each(f"{name} get 4 KiB", asks) == [values[key][at : at + RANGE_BYTES] for key, at in spans]


def put_in_parts(api: Api, key: str, value: bytes) -> None:
    upload = re.findall(r"<UploadId>([^<]*)", api.ask("POST", api.path(key) + "?uploads=").decode())[0]
    parts = ""
    for number, at in enumerate(range(0, len(value), PART_BYTES), 1):
        api.ask("PUT", f"{api.path(key)}?partNumber={number}&uploadId={upload}", value[at : at + PART_BYTES])
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{api.etag}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    api.ask("POST", f"{api.path(key)}?uploadId={upload}", body.encode())


def commands(nodes: Nodes, name: str, values: list[bytes]) -> None:
    files = [f"file{number}" for number in range(len(values))]
    for file, value in zip(files, values, strict=True):
        Path(file).write_bytes(value)
    each(f"{name}, command put", (partial(nodes.run, "put", file, file) for file in files))
    each(f"{name}, command get", (partial(nodes.run, "get", file, keep=False) for file in files))
    assert [nodes.run("get", file) for file in files] == values
    each(f"{name}, command delete", (partial(nodes.run, "rm", file) for file in files))
    for file in files:
        os.remove(file)


def new_values(nodes: Nodes, name: str, source: bytes, size: int, runs: int) -> None:
    for label, api in ("HTTP", Api(nodes, False)), ("S3", Api(nodes, True)):
        values = {f"new{number}": passage(source, size) for number in range(runs)}
        put(api, f"{name}, {label} put", values)
        get(api, f"{name}, {label}", values)
        if api.s3:
            copies = (
                api.prepare("PUT", api.path("copy"), b"", **{"x-amz-copy-source": api.path(key)}) for key in values
            )
            each(f"{name}, S3 copy", copies)
            assert api.ask("GET", api.path("copy")) == values[f"new{runs - 1}"]
            api.ask("DELETE", api.path("copy"))
        each(f"{name}, {label} delete", (api.prepare("DELETE", api.path(key)) for key in values))
    commands(nodes, name, [passage(source, size) for _ in range(runs)])


def edited_values(nodes: Nodes, name: str, source: bytes, size: int, runs: int) -> None:
    api = Api(nodes, False)
    values = {f"edited{number}": passage(source, size) for number in range(runs)}
    for key, value in values.items():
        api.ask("PUT", api.path(key), value)
    values = {key: value[: size // 2] + passage(source, 100) + value[size // 2 :] for key, value in values.items()}
    put(api, f"{name}, HTTP save", values)
    get(api, f"{name}, saved, HTTP", values)
    if not nodes.options.old:
        added = [(key, passage(source, 400)) for key in values for _ in range(5)]
        appends = (api.prepare("PATCH", api.path(key), b"end 0 400\n" + more, **EDITS) for key, more in added)
        each(f"{name}, HTTP append", appends)
        Path("more").write_bytes(passage(source, 400))
        append = partial(nodes.run, "put", "--append")
        each(f"{name}, command append", (partial(append, f"{BUCKET}/{key}", "more") for key in values))
        for key, more in added + [(key, Path("more").read_bytes()) for key in values]:
            values[key] += more
        get(api, f"{name}, appended, HTTP", values)
    nodes.run("rm", "--prefix", f"{BUCKET}/edited")


def large_value(nodes: Nodes, name: str, source: bytes, size: int) -> None:
    new_values(nodes, name, source, size, 3)
    api, value = Api(nodes, True), passage(source, size)
    each(f"{name}, S3 put in parts", [partial(put_in_parts, api, "parts", value)])
    get(api, f"{name}, in parts, S3", {"parts": value})
    api.ask("DELETE", api.path("parts"))


def client(nodes: Nodes, name: str, file: Path, size: int) -> None:
    shape = ["--workload=text-drafts", f"--text={file}", f"--size={size}", f"--load={size * 5}", "--workers=1"]
    for kind in ("put", "get"):
        figures = nodes.json("bench", *shape, f"--mix={kind}=1", "--duration=1s")
        print(f"{name}, client {kind}: {figures['latency'][kind]['p50_ms']:.2f}", flush=True)


def folder(nodes: Nodes, sources: list[bytes], count: int) -> None:
    """Before the cold scan the nodes are restarted. They read values past the page cache."""
    name, prefix = f"{count} files", f"{BUCKET}/folder"
    sizes = (1 + int(random.expovariate(1 / MEAN_FILE_BYTES)) for _ in range(count))
    files = {f"{number:05}": passage(random.choice(sources), size) for number, size in enumerate(sizes)}
    os.mkdir("files")
    for file, value in files.items():
        Path("files", file).write_bytes(value)

    def step(label: str, *words: str, figure: str = "keys") -> None:
        assert timed(f"{name}, {label}", lambda: nodes.json(*words))[figure] == count

    with nodes.running("start"):
        step("cp -r up", "cp", "-r", "files", f"kv:{prefix}")
    shutil.rmtree("files")
    with nodes.running("start"):
        http, s3 = Api(nodes, False), Api(nodes, True)
        keys = http.prepare("GET", f"/v1/scan?prefix={prefix}/")
        assert keys().count(b"\n") == count + 1
        scan = timed(f"{name}, cold scan with values", http.prepare("GET", f"/v1/scan?prefix={prefix}/&values=true"))
        at = 0
        for value in files.values():
            at = scan.index(b"\n", at) + len(value) + 2
            assert scan[at - len(value) - 1 : at - 1] == value
        timed(f"{name}, HTTP scan", keys, 5)
        assert timed(f"{name}, S3 list", lambda: sum(map(len, s3_pages(s3, "folder/"))), 5) == count
        assert timed(f"{name}, ls", lambda: nodes.run("ls", f"{prefix}/"), 5).count(b"\n") == count
        step("backup", "backup", f"{prefix}/", "folder.tar")
        step("verify", "verify", f"--prefix={prefix}/")
        assert timed(f"{name}, S3 delete", lambda: s3_delete(s3, "folder/")) == count
        step("restore", "restore", "folder.tar")
        step("cp -r down", "cp", "-r", f"kv:{prefix}", "files")
        assert {file.name: file.read_bytes() for file in Path("files").iterdir()} == files
        step("rm -r", "rm", "-r", prefix, figure="deleted")
        timed(f"{name}, purge", lambda: nodes.run("purge", "--accept-bounds"))
    shutil.rmtree("files")
    os.remove("folder.tar")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_options(parser)
    parser.add_argument(
        "files",
        nargs="+",
        type=lambda text: Path(text).resolve(),
        help="to cut values from; the first gives the large ones",
    )
    parser.add_argument("--old", action="store_true", help="leave out edits, which release 0.2.0 lacks")
    options = parser.parse_args()
    sources = {file: file.read_bytes() for file in options.files}
    first = options.files[0]
    random.seed(1)
    with in_scratch_folder(options) as nodes:
        with nodes.running("start"):
            Api(nodes, True).ask("PUT", f"/{BUCKET}")
        for count in FOLDER_FILES:
            folder(nodes, list(sources.values()), count)
        with nodes.running("start"):
            for file, source in sources.items():
                for name, (size, runs) in SIZES.items():
                    new_values(nodes, f"{file.name}, {name}", source, size, runs)
                    edited_values(nodes, f"{file.name}, {name}", source, size, runs)
            for name, (size, _) in SIZES.items():
                client(nodes, f"{first.name}, {name}", first, size)
            for name, size in LARGE_SIZES.items():
                large_value(nodes, f"{first.name}, {name}", sources[first], size)


if __name__ == "__main__":
    main()
