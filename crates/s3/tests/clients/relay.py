"""Passes TCP connections on to a node, and can lose all that comes back for one put."""

import socket
import socketserver
import threading
from contextlib import contextmanager, suppress


class Connection(socketserver.BaseRequestHandler):
    def handle(self):
        self.before_break = None
        with socket.create_connection(self.server.target) as node, suppress(OSError):
            threading.Thread(target=self.pass_answers, args=[node], daemon=True).start()
            while data := self.request.recv(65536):
                if data.startswith(b"PUT ") and self.server.losses:
                    self.before_break = self.server.losses.pop()
                node.sendall(data)
            node.shutdown(socket.SHUT_RDWR)

    def pass_answers(self, node):
        with suppress(OSError):
            while data := node.recv(65536):
                if not self.before_break:
                    self.request.sendall(data)
                elif b"HTTP/1.1 200" in data:
                    self.before_break()
                    break
            self.request.shutdown(socket.SHUT_RDWR)


@contextmanager
def relay(port):
    """Gives its address, and a list. Add a function to that, and the next put hears nothing, not even `100 Continue`.
    The function runs once the node has applied the put, and the connection then breaks."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Connection) as server:
        server.daemon_threads, server.target, server.losses = True, ("127.0.0.1", port), []
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", server.losses
        finally:
            server.shutdown()
