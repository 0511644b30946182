"""Searches nodes' files."""

import os
from contextlib import suppress


def files_with(cluster, *needles):
    """The files of all nodes that have any of these bytes, as `n1/NAME`."""
    found = set()
    for node in cluster.nodes:
        for file in cluster.folder(node).rglob("*"):
            with suppress(OSError), open(file, "rb") as handle:
                at = 0
                while True:  # until no data is left
                    start = os.lseek(handle.fileno(), at, os.SEEK_DATA)
                    at = os.lseek(handle.fileno(), start, os.SEEK_HOLE)
                    data = os.pread(handle.fileno(), at - start, start)
                    if any(needle in data for needle in needles):
                        found.add(str(file.relative_to(cluster.dir)))
    return sorted(found)
