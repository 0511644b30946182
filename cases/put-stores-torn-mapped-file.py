"""A program keeps writing one count to the start and then the end of a mapped file of 40 MB on tmpfs, while `put` reads
it. A file which changes while it is read must not be stored. With `control` the program uses write(). Takes seconds.
"""

import mmap
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, folders, require


@check
def main():
    cluster = Fleet(1)
    folders.append(Path(tempfile.mkdtemp(dir="/dev/shm")))
    (path := folders[-1] / "db").write_bytes(bytes(40 << 20))
    fd = os.open(path, os.O_RDWR)
    mapped = mmap.mmap(fd, 0)

    def write():
        for count in range(1, 1 << 30):
            for at in (0, len(mapped) - 8):
                data = count.to_bytes(8, "big")
                os.pwrite(fd, data, at) if "control" in sys.argv else mapped.__setitem__(slice(at, at + 8), data)
            time.sleep(0.001)

    threading.Thread(target=write, daemon=True).start(), time.sleep(0.1)
    status, said = cluster.tool("put", "db", path)
    value = cluster.ask("GET", kv("db")).body
    first, last = int.from_bytes(value[:8], "big"), int.from_bytes(value[-8:], "big")
    require(
        status != 0 or first - last in (0, 1),
        f"put exits 0, and stored a state that the file never had: counts {first} and {last}",
    )
    return f"put exits {status}: {said}"
