"""An admin restores a backup, and an owner its increment, in which a history rule is shorter. The restore may fail, but
the cluster must take writes afterwards. With `control` the rule is longer. It takes about 5 s.
"""

import sys

from lib.access import Secured
from lib.cluster import kv
from lib.harness import check, judge, require
from lib.two_sites import Site


@check
def main():
    source, target = Site(), Secured()
    source.must("rule", "set", "docs/", "--for", "30d")
    source.put("docs/a", b"1")
    source.must("backup", "", "0.tar")
    source.must("rule", "set", "docs/", "--for", "90d" if "control" in sys.argv else "7d")
    source.must("backup", "", "1.tar", "--since", "0.tar")
    status, said = target.tool("restore", source.dir / "0.tar", "--token-file", "secrets/admin.key")
    require(status == 0, said)
    (target.dir / "owner.key").write_text(target.make("/v1/keys", name="job", role="owner")["token"])
    status, said = target.tool("restore", source.dir / "1.tar", "--token-file", "owner.key")
    target.tool("mirror", "", "--to", f"http://127.0.0.1:{target.port}", "--to-token-file", "owner.key", "--promote")
    put = target.ask("PUT", kv("other"), b"1").status
    return judge(put == 200, f"a put gets {put}, after the restore exited {status}: {said}")
