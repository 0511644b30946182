"""Sites for the cases of backups and mirrors, and a relay that can hold one request back."""

import subprocess
from collections import namedtuple

from lib.cluster import Cluster, kv
from lib.harness import parallel, require

Ran = namedtuple("Ran", "code out err")


class Site(Cluster):
    def __init__(self, settings=None, nodes=1):
        super().__init__(settings, nodes)
        self.url = f"http://127.0.0.1:{self.port}"

    def cli(self, *words, timeout=240, **options):
        """Runs a command against this site, in its folder."""
        done = subprocess.run(
            [str(self.binary), *map(str, words), "--endpoint", self.url],
            cwd=self.dir,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            **options,
        )
        return Ran(done.returncode, done.stdout.strip(), done.stderr.strip())

    def must(self, *words, **options):
        ran = self.cli(*words, **options)
        require(ran.code == 0, f"`{' '.join(map(str, words))}` exited {ran.code}: {ran.err[-300:]}")
        return ran

    def put(self, key, value, headers=None):
        reply = self.ask("PUT", kv(key), value, headers)
        require(reply.status == 200, f"put {key}: {reply.status} {reply.body[:100]}")
        return reply.headers["etag"].strip('"')

    def get(self, key, version=None):
        """The value, or None."""
        reply = self.ask("GET", kv(key) + (f"?version={version}" if version else ""))
        require(reply.status in (200, 404), f"get {key}: {reply.status} {reply.body[:100]}")
        return reply.body if reply.status == 200 else None

    def keys(self, prefix=""):
        return [record["key"] for record in self.scan(prefix=prefix)]

    def history(self, key):
        """The key's values, the newest first, with None for a delete marker."""
        return [
            None if it.get("deleted") else it["value"]
            for it in self.scan(prefix=key, versions="true", values="true")
            if it["key"] == key
        ]


def sites(count=2, **options):
    return parallel(lambda _: Site(**options), range(count))
