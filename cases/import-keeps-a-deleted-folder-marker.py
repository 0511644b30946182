"""A store answers a HEAD of any folder with 200, as SeaweedFS does. `plans/` and `plans/a` are imported, and then the
empty object `plans/` is deleted there. The last import must remove it and unlock the bucket, as in release 0.7.0.
With `control` the store answers 404. It takes a few seconds.
"""

import hashlib
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from lib.harness import check, judge, require
from lib.two_sites import Site

OBJECTS = {"plans/": b"", "plans/a": b"text"}


def etag(name):
    return f'"{hashlib.md5(OBJECTS[name]).hexdigest()}"'


class Store(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", headers=None):
        self.send_response(status)
        for line in ((headers or {}) | {"Content-Length": len(body)}).items():
            self.send_header(*line)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    def do_GET(self):
        url = urlsplit(self.path)
        name, query = unquote(url.path).removeprefix("/docs")[1:], parse_qs(url.query, keep_blank_values=True)
        if "versioning" in query:
            self.answer(200, b"<VersioningConfiguration/>")
        elif not name:
            rows = "".join(
                f"<Contents><Key>{it}</Key><LastModified>2024-05-01T12:00:00Z</LastModified><ETag>{etag(it)}</ETag>"
                f"<Size>{len(OBJECTS[it])}</Size></Contents>"
                for it in OBJECTS
                if it.startswith(query.get("prefix", [""])[0])
            )
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>".encode())
        elif "tagging" in query:
            self.answer(200, b"<Tagging><TagSet/></Tagging>")
        elif name in OBJECTS:
            self.answer(200, OBJECTS[name], {"ETag": etag(name)})
        elif name == "plans/" and "control" not in sys.argv:
            self.answer(200, headers={"Content-Type": "httpd/unix-directory"})
        else:
            self.answer(404)

    do_HEAD = do_GET


@check
def main():
    site, store = Site(), ThreadingHTTPServer(("127.0.0.1", 0), Store)
    threading.Thread(target=store.serve_forever, daemon=True).start()

    def run_import(option):
        words = ["import", "s3://docs", "--from", f"http://127.0.0.1:{store.server_port}", option]
        keys = {"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any", "ONCEKV_ENDPOINT": site.url}
        done = subprocess.run([site.binary, *words], env=os.environ | keys, capture_output=True, text=True, timeout=100)
        return done.returncode, done.stdout + done.stderr

    status, said = run_import("--standby")
    require(status == 0, said)
    del OBJECTS["plans/"]
    status, said = run_import("--overwrite")
    return judge(status == 0 and not site.has("docs/plans/"), f"the last import exited {status}: {said}")
