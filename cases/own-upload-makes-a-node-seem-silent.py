"""The client has a link of 8 Mbit/s to each node, which all its connections to that node share, with a queue of a second,
as a tunnel has. Nothing fails. It puts a file of 17 MiB, and gets another. Both must succeed. With `control`, the three
links are one. It takes about 20 s.
"""

import os
import queue
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from lib.fleet import Fleet
from lib.harness import MIB, check, judge

BYTES_PER_S, PACKET_BYTES = 1_000_000, 16_000


def beside(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def one_way():
    """A queue of packets, each with its socket. An empty one closes that."""
    packets = queue.Queue(BYTES_PER_S // PACKET_BYTES)

    def deliver():
        while True:
            sink, data = packets.get()
            with suppress(OSError):
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
            time.sleep(len(data) / BYTES_PER_S)

    beside(deliver)
    return packets


def pump(source, sink, packets):
    with suppress(OSError):
        while data := source.recv(PACKET_BYTES):
            packets.put((sink, data))
    packets.put((sink, b""))


def tunnel(listener, port, up, down):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        beside(pump, near, far, up)
        beside(pump, far, near, down)


@check
def main():
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    each = {node: {"http.advertise": address} for node, address in enumerate(addresses, 1)}
    cluster, shared = Fleet(settings={"storage.capacity": "1GiB"}, each=each), (one_way(), one_way())
    for offset, listener in enumerate(listeners):
        beside(tunnel, listener, cluster.port + offset, *(shared if "control" in sys.argv else (one_way(), one_way())))
    (cluster.dir / "film").write_bytes(cluster.fill(["film"], 17 * MIB)["film"])

    env = os.environ | {"ONCEKV_ENDPOINT": ",".join(f"http://{address}" for address in addresses)}
    options = {"env": env, "cwd": cluster.dir, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    commands = ["put copy film", "get film got"]
    running = {command: subprocess.Popen([cluster.binary, *command.split()], **options) for command in commands}
    said = {command: process.communicate(timeout=180)[0].strip() for command, process in running.items()}
    failures = [f"`{command}` ({said[command]})" for command, process in running.items() if process.returncode]
    return judge(not failures, f"{len(failures)} of 2 failed: {'; '.join(failures)}")
