"""An owner's mirror runs, and brings a shorter history rule. One run of `--once` with an admin key must accept that.
With `control` the owner's mirror is stopped first. It takes up to 30 s.
"""

import json
import sys
import time

from lib.access import Secured
from lib.harness import check, judge, require
from lib.two_sites import Site


@check
def main():
    source, target = Site(), Secured()
    admin, owner = target.dir / "secrets/admin.key", target.dir / "owner.key"
    owner.write_text(target.make("/v1/keys", name="job", role="owner", prefix="docs/")["token"])
    require(target.tool("rule", "set", "docs/", "--for", "99d", "--token-file", admin)[0] == 0, "no rule was set")
    mirror = ("mirror", "docs/", "--endpoint", source.url, "--to", f"http://127.0.0.1:{target.port}", "--to-token-file")

    def needs_admin():
        reply = target.ask("GET", "/v1/copy?prefix=docs/", headers={"Authorization": f"Bearer {owner.read_text()}"})
        return "weakened_prefix" in json.loads(reply.body)

    for days in range(30, 15, -1):
        source.must("rule", "set", "docs/", "--for", f"{days}d")
        source.must(*mirror, owner, "--once")
        require(needs_admin(), "the shorter rule needs no admin")
        running = source.spawn("mirror.log", source.binary, *mirror, owner)
        time.sleep(1)
        if "control" in sys.argv:
            running.terminate()
            running.wait(70)
        source.must(*mirror, admin, "--once")
        running.terminate()
        running.wait(70)
        judge(not needs_admin(), f"the admin's run {31 - days} succeeded, and a promotion still needs an admin")
    return "each of the admin's runs accepted the rule"
