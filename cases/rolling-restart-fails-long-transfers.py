"""Three commands each move 48 MiB at 2 MB/s, and know all three nodes: `put` of a file, `get`, and `cp -r` from the
store. Meanwhile the nodes are restarted in turn, as docs/operations.md says. Clients are to see no failure. `control`
restarts none. It takes about 45 s.
"""

import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from lib.fleet import Fleet
from lib.harness import MIB, check, judge, require

BYTES_PER_S = 2_000_000


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_PER_S)
    for end in (source, sink):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def slow_link(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            threading.Thread(target=pump, args=ends, daemon=True).start()


@check
def main():
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    each = {node: {"http.advertise": address} for node, address in enumerate(addresses, 1)}
    cluster = Fleet(settings={"storage.capacity": "1GiB"}, each=each)
    for offset, listener in enumerate(listeners):
        threading.Thread(target=slow_link, args=(listener, cluster.port + offset), daemon=True).start()
    (cluster.dir / "film").write_bytes(cluster.fill(["film"], 48 * MIB)["film"])
    cluster.fill([f"photos/{n}" for n in range(48)], MIB)

    env = os.environ | {"ONCEKV_ENDPOINT": ",".join(f"http://{address}" for address in addresses)}
    options = {"env": env, "cwd": cluster.dir, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    commands = ["put copy film", "get film got", "cp -r kv:photos photos"]
    running = {command: subprocess.Popen([cluster.binary, *command.split()], **options) for command in commands}
    time.sleep(1)
    for node in [] if "control" in sys.argv else cluster.nodes:
        status, said = cluster.tool("node", "can-stop", f"n{node}", "--wait", "1m")
        require(status == 0, said)
        cluster.stop(node)
        cluster.start(node)
        cluster.healthy()
    said = {command: process.communicate(timeout=180)[0].strip() for command, process in running.items()}
    failures = [f"`{command}` ({said[command]})" for command, process in running.items() if process.returncode]
    return judge(not failures, f"{len(failures)} of 3 failed: {'; '.join(failures)}")
