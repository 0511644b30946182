"""docs/mirror.md: from format 6, a mirror destroys the mirrored versions that its source has destroyed. Here it was
started, with the new command, before `finish-upgrade`, after which features begin "with no restart". With `own-rule`
there is no upgrade, but the target keeps versions of another folder by a rule of its own. `control` finishes the
upgrade before the mirror starts. Under a minute.
"""

import sys
import time

from lib.cluster import kv
from lib.features import etag, set_rule
from lib.fleet import Fleet
from lib.harness import check, parallel, product, released, require, wait_for


@check
def main():
    own_rule = "own-rule" in sys.argv
    source, target = both = parallel(lambda _: Fleet(1, binary=None if own_rule else released("0.5.0")), range(2))
    for site in both:
        site.binary = product()
        site.stop(1), site.start(1), site.healthy()
        if "control" in sys.argv:
            site.command("finish-upgrade")
    set_rule(source, "docs/", {"history": {}})
    if own_rule:
        set_rule(target, "audit/", {"history": {}})
    words = "mirror", "", "--endpoint", f"http://127.0.0.1:{source.port}", "--to", f"http://127.0.0.1:{target.port}"
    source.spawn("mirror.log", product(), *words)

    def put(key, value):
        version = etag(source.ask("PUT", kv(key), value))
        wait_for("the copy", lambda: target.ask("GET", kv(key)).body == value, 30)
        return version

    put("audit/a", b"one"), put("audit/a", b"two")
    for site in both:
        site.command("finish-upgrade")
    secret = kv("docs/a") + "?version=" + put("docs/a", b"secret")
    put("docs/a", b"clean"), time.sleep(12)
    require(target.ask("GET", secret).status == 200 and source.ask("DELETE", secret).status < 300, "set-up")
    for _ in range(30):
        time.sleep(1)
        if target.ask("GET", secret).status == 404:
            return "the version is gone at the target"
    require(
        False,
        f"the target has the destroyed version after 30 s: {source.tool(*words, '--status')}; then --once: {source.tool(*words, '--once')}",
    )
