"""A file is moved from `inbox/` to `bob/`, and on to `ada/`. A purge of `bob/` is interrupted, which is always safe.
Then Ada's account is deleted, and `purge --prefix ada/` must erase each name that the file has had. With `control` the
first purge ends. It takes about 10 s.
"""

import socket
import sys
import threading
from contextlib import suppress

from lib.harness import check, judge, require
from lib.two_sites import Site


def relay(server, port, is_held):
    """Passes on all but the purge's step that follows its walk over the keys."""

    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if b"EraseMoves" in data and "control" not in sys.argv and not is_held.is_set():
                    return is_held.set()
                sink.sendall(data)

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()


@check
def main():
    server, is_held = socket.create_server(("127.0.0.1", 0)), threading.Event()
    address = f"127.0.0.1:{server.getsockname()[1]}"
    site = Site({"http.advertise": address})
    threading.Thread(target=relay, args=(server, site.port, is_held), daemon=True).start()
    site.put("inbox/diagnosis.pdf", b"a value")
    site.must("mv", "inbox/diagnosis.pdf", "bob/1")
    site.must("mv", "bob/1", "ada/1")

    first = site.spawn("purge.log", site.binary, "purge", "--prefix", "bob/", "--endpoint", f"http://{address}")
    require(first.wait(60) == 0 if "control" in sys.argv else is_held.wait(60), "the first purge went wrong")
    first.kill()
    site.must("rm", "-r", "ada")
    said = site.must("purge", "--prefix", "ada/")
    left = site.files_with(b"diagnosis")
    return judge(not left, f"the first name is in the files {left}, after: {said}")
