"""A client has sent all but the end of a put of 20 MiB when its node stands still. It sends the rest, and closes its
connection. A newer value is then stored through another node, and must still be there once the first wakes. With
`control`, the put has 100 KB. It takes about 10 s.
"""

import os
import signal
import socket
import sys
import time

from lib.cluster import kv
from lib.fleet import Fleet
from lib.harness import MIB, check, judge, require


@check
def main():
    cluster, value = Fleet(), os.urandom(100_000 if "control" in sys.argv else 20 * MIB)
    head = f"PUT {kv('film')} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(value)}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", cluster.port)) as link:
        link.sendall(head.encode() + value[:-5])
        time.sleep(2)
        os.kill(cluster.pids[1], signal.SIGSTOP)
        time.sleep(0.1)
        link.sendall(value[-5:])
    time.sleep(1.5)
    require(cluster.ask("PUT", kv("film"), b"newer", node=2).status == 200, "the newer put failed")
    os.kill(cluster.pids[1], signal.SIGCONT)
    time.sleep(3)
    found = cluster.ask("GET", kv("film"), node=2).body
    return judge(found == b"newer", f"the key has the {'newer' if found == b'newer' else 'abandoned'} value")
