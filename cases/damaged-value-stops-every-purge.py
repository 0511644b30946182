"""One byte of Bob's value is damaged in a cluster of one node. Ada's value is deleted, and her prefix is purged. The
purge must erase it, as in release 0.7.0, or else name the key that is in its way. `control` damages nothing. It takes
about 40 s.
"""

import sys

from lib.cluster import kv
from lib.harness import check, judge, require, wait_for
from lib.two_sites import Site


@check
def main():
    site = Site()
    bob, ada = site.fill(["bob/notes"], 200_000)["bob/notes"], site.fill(["ada/secret"], 100_000)["ada/secret"]
    site.stop(1)
    mark = bob[100_000:][:32]
    for name in [] if "control" in sys.argv else site.files_with(mark):
        with open(site.folder(1) / name, "r+b") as file:
            file.seek(file.read().find(mark))
            file.write(bytes([mark[0] ^ 1]))
    site.start(1)

    def is_read():
        reply = site.call("GET", kv("bob/notes"))
        return reply.status == 200 if "control" in sys.argv else b"unreadable" in reply.body

    wait_for("an answer for Bob's value", is_read, 30)
    require(site.ask("DELETE", kv("ada/secret")).status < 300, "the delete failed")
    require(site.files_with(ada[5000:][:32]), "no file has Ada's value")
    status, said = site.tool("purge", "--prefix", "ada/")
    left = site.files_with(ada[5000:][:32])
    is_named = "bob/notes" in said + site.tool("status")[1]
    return judge(not left or is_named, f"{len(left)} files have Ada's value after exit {status}: {said}")
