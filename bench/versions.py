#!/usr/bin/env python3
"""Autosaves drafts under each kind of rule, and prints what one node stores and writes for a save. It needs botocore."""

import argparse
import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from interfaces import Api, Nodes, add_options, in_scratch_folder

DRAFTS, SAVES, DRAFT_BYTES = 20, 600, 40_000
RULES = {"no rule": None, "all kept": b'{"history":{}}', "one a second kept": b'{"history":{"every":"1s"}}'}


def autosave(nodes: Nodes, text: bytes, patches: bool, number: int) -> None:
    """Each save follows one to four edits."""
    api, dice, path = Api(nodes, False), random.Random(number), f"/v1/kv/drafts/{number}"

    def passage(size: int) -> bytes:
        return text[(start := dice.randrange(len(text) - size)) : start + size]

    draft = passage(DRAFT_BYTES)
    api.ask("PUT", path, draft)
    for _ in range(SAVES):
        offsets = sorted(dice.sample(range(0, len(draft) - 100, 100), dice.randint(1, 4)))
        edits = [(offset, dice.randrange(100), passage(dice.randrange(1, 100))) for offset in offsets]
        for offset, removed, added in reversed(edits):
            draft = draft[:offset] + added + draft[offset + removed :]
        patch = b"".join(b"%d %d %d\n%s" % (offset, removed, len(added), added) for offset, removed, added in edits)
        headers = {"If-Match": api.etag, "Content-Type": "application/vnd.oncekv.edits" if patches else "text/plain"}
        api.prepare("PATCH" if patches else "PUT", path, patch if patches else draft, **headers)()
    assert api.ask("GET", path) == draft


def metric(api: Api, name: str) -> int:
    return sum(map(int, re.findall(rf"(?m)^oncekv_{name}\S* (\d+)", api.ask("GET", "/metrics").decode())))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--text", type=Path, required=True, help="a file with a few megabytes of prose")
    options = parser.parse_args()
    text = options.text.read_bytes()
    for patches, (name, rule) in product([False, True], RULES.items()):
        with in_scratch_folder(options) as nodes, nodes.running("start"):
            api = Api(nodes, False)
            if rule:
                api.ask("PUT", "/v1/rules/drafts/", rule)
            time.sleep(3)
            before, began = metric(api, "written_bytes_total"), time.perf_counter()
            with ThreadPoolExecutor(DRAFTS) as pool:
                list(pool.map(partial(autosave, nodes, text, patches), range(DRAFTS)))
            seconds = time.perf_counter() - began
            # It has each node write its index.
            nodes.run("verify")
            lines = api.ask("GET", "/v1/scan?prefix=drafts/&versions=true").splitlines()
            versions, written = json.loads(lines[-1])["count"], metric(api, "written_bytes_total") - before
            print(
                f"{'edits' if patches else 'puts'}, {name}: {DRAFTS * SAVES / seconds:.0f} saves/s,",
                f"{versions} versions of {nodes.json('status')['stored_bytes'] // versions} bytes,",
                f"{written // (DRAFTS * SAVES)} bytes written for a save",
            )


if __name__ == "__main__":
    main()
