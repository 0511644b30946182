"""`oncekv put --append` is applied, but a proxy loses the answer, and two of three nodes die just then. The command must
fail without saying that nothing changed, since whoever then tries again appends twice. With `control` the nodes die before
the command begins, so that those words are true. It takes about 20 s.
"""

import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import check, judge, require


def relay(cluster, near):
    far, is_append = socket.create_connection(("127.0.0.1", cluster.port)), threading.Event()

    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if data.startswith(b"PATCH"):
                    is_append.set()
                elif data.startswith(b"HTTP/1.1 200") and is_append.is_set() and not cluster.down:
                    cluster.kill(2, 3)
                    break
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    for ends in ((near, far), (far, near)):
        threading.Thread(target=pump, args=ends, daemon=True).start()


@check
def main():
    listener = socket.create_server(("127.0.0.1", 0))
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    cluster = Fleet(settings={"http.advertise": address})

    def serve():
        while True:
            relay(cluster, listener.accept()[0])

    threading.Thread(target=serve, daemon=True).start()
    cluster.fill(["log"], value=b"first\n")
    if "control" in sys.argv:
        cluster.kill(2, 3)
        cluster.call("GET", kv("log"))
    command = [cluster.binary, "put", "--append", "log", "--plain-http"]
    env = os.environ | {"ONCEKV_ENDPOINT": f"http://{address}"}
    done = subprocess.run(command, env=env, input="second\n", capture_output=True, text=True, timeout=60)
    require(done.returncode == 1, f"the command exited {done.returncode}")
    cluster.start(2, 3)
    value = cluster.ask("GET", kv("log")).body
    is_misled = b"second" in value and "nothing changed" in done.stderr
    return judge(not is_misled, f"the value is {value}, and the command said: {done.stderr}")
