#!/usr/bin/env python3
"""Times atomic batches and `mv -r`, in one range and across ranges, and prints milliseconds. It needs botocore."""

import argparse
import json
import os
import re
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle, product

from interfaces import Api, Nodes, add_options, in_scratch_folder, timed

FILE_BYTES = 40_000
APPEND = b"end 0 1\nx"


def line(**fields: str | int) -> bytes:
    return json.dumps(fields).encode() + b"\n"


def puts(keys: Iterable[str], size: int = FILE_BYTES) -> bytes:
    return b"".join(line(put=key, size=size) + os.urandom(size) + b"\n" for key in keys)


def batch(api: Api, body: bytes) -> Callable[[], bytes]:
    return api.prepare("POST", "/v1/batch", body)


def there_and_back(api: Api, pairs: list[tuple[str, str]]) -> Callable[[], bytes]:
    there = b"".join(line(move=one, to=other) for one, other in pairs)
    back = b"".join(line(move=other, to=one) for one, other in pairs)
    turns = cycle([batch(api, there), batch(api, back)])
    return lambda: next(turns)()


def saved_bytes(api: Api) -> int:
    return int(re.findall(rb"(?m)^oncekv_\w*saved_bytes_total (\d+)", api.ask("GET", "/metrics"))[0])


def rivals(nodes: Nodes, keys: list[str], clients: int = 16, each: int = 25) -> None:
    """All append to the same keys."""
    batch(Api(nodes, False), puts(keys, 0))()
    body = b"".join(line(edit=key, size=len(APPEND)) + APPEND + b"\n" for key in keys)
    with ThreadPoolExecutor(clients) as pool:
        list(
            pool.map(
                lambda send: [send() for _ in range(each)], [batch(Api(nodes, False), body) for _ in range(clients)]
            )
        )
    assert all(len(Api(nodes, False).ask("GET", f"/v1/kv/{key}")) == clients * each for key in keys)


def single(nodes: Nodes, api: Api, name: str) -> None:
    timed(f"{name}, a plain put", api.prepare("PUT", "/v1/kv/a/one", os.urandom(FILE_BYTES)), 51)
    timed(f"{name}, two puts", batch(api, puts(["a/one", "z/one"])), 51)
    timed(f"{name}, one move", there_and_back(api, [("a/one", "z/one")]), 51)
    timed(f"{name}, 400 batches of 16 rivals", partial(rivals, nodes, ["a/log", "z/log"]))


def folder(nodes: Nodes, api: Api, name: str) -> None:
    timed(f"{name}, 1,000 puts", batch(api, puts(f"a/files/{number}" for number in range(1000))))
    folders, before = cycle([("a/files", "z/files"), ("z/files", "a/files")]), saved_bytes(api)
    timed(f"{name}, mv -r of 1,000 files", lambda: nodes.run("mv", "-r", *next(folders)), 5)
    print(f"{name}, bytes of values that a node wrote for each: {(saved_bytes(api) - before) // 5}")


def limits(_: Nodes, api: Api, name: str) -> None:
    pairs = [(f"a/{number:01022}", f"z/{number:01022}") for number in range(1000)]
    batch(api, puts((key for key, _ in pairs), 100))()
    timed(f"{name}, 1,000 moves of the longest keys", there_and_back(api, pairs), 3)
    timed(f"{name}, four puts of 15 MiB", batch(api, puts(["a/1", "a/2", "z/1", "z/2"], 15 << 20)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    options = parser.parse_args()
    # Each trial gets a new cluster, since its load may split a range.
    for is_split, trial in product([False, True], [single, folder, limits]):
        with in_scratch_folder(options) as nodes, nodes.running("start"):
            while is_split and nodes.json("status")["ranges"] < 3:
                nodes.load(f"m/{os.urandom(4).hex()}/", 300 * 10**6)
                time.sleep(5)
            trial(nodes, Api(nodes, False), "two ranges" if is_split else "one range")
            print(f"ranges of users' keys: {nodes.json('status')['ranges'] - 1}")
            nodes.run("verify")


if __name__ == "__main__":
    main()
