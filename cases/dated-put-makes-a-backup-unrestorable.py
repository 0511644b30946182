"""A key for one folder makes an exact put with 8,192 bytes of attributes, and a date that lies ahead. Among them is a
short `oncekv-put-unix-ms` for that date, which the leader writes anew. The put must be refused, or else a backup of the
whole cluster must restore. `control` leaves 100 bytes of room. It takes seconds.
"""

import sys
from urllib.parse import urlencode

from lib.access import Secured
from lib.cluster import kv
from lib.harness import check, judge, require

PUT_AT = {"oncekv-put-unix-ms": "1/4102444800000"}
AHEAD = {"Oncekv-Restore": "true", "Oncekv-Modified": "2100-01-01T00:00:00Z"}


@check
def main():
    source, target = Secured(), Secured()
    require(source.ask("PUT", kv("docs/bob/plan"), b"a plan").status == 200, "Bob's put failed")

    ada = source.make("/v1/keys", name="ada", role="read-write", prefix="docs/ada/")["token"]
    room = 8192 - sum(len(name + text) for name, text in PUT_AT.items()) - (100 if "control" in sys.argv else 0)
    attributes = urlencode(PUT_AT | {"a": "1" * (room - 1)})
    headers = AHEAD | {"Oncekv-Attributes": attributes, "Authorization": f"Bearer {ada}"}
    put = source.ask("PUT", kv("docs/ada/note"), b"a note", headers).status

    archive = source.dir / "all.tar"
    status, said = source.tool("backup", "", archive, "--token-file", "secrets/admin.key")
    require(status == 0, f"the backup failed: {said}")
    options = ["--partial", "--access-keys", "skip", "--token-file", "secrets/admin.key"]
    status, said = target.tool("restore", archive, *options)
    found = target.ask("GET", kv("docs/bob/plan")).status
    return judge(found == 200, f"the put got {put}, and Bob's plan {found} after the restore: {said}")
