"""An access key is revoked at the source. docs/backup.md: if a standby has it, `restore` names it, and fails until it
is revoked there too. Here the standby is once given its whole chain, as the manual asks after some faults, and then the
next changes. With `upgrade`, release 0.5.0 has filled the standby instead, and it only ever gets changes. `control`
does neither. About 10 s.
"""

import json
import sys

from lib.cluster import Cluster, kv
from lib.fleet import Fleet
from lib.harness import check, product, released, require


@check
def main():
    upgrade, control = "upgrade" in sys.argv, "control" in sys.argv
    source, standby = Cluster(nodes=1), Cluster(nodes=1, binary=released("0.5.0") if upgrade else None)
    source.require_credentials(), standby.require_credentials()
    tool = lambda site, *words: Fleet.tool(site, *words, "--token-file", site.dir / "secrets/admin.key")
    restore = lambda *files: tool(standby, "restore", *files, "--old-admin-key", source.dir / "secrets/admin.key")
    days = [source.dir / f"{day}.tar" for day in range(3)]

    def backup(day):
        source.ask("PUT", kv(f"docs/{day}"), b"text")
        status, said = tool(source, "backup", "", days[day], *(["--since", days[day - 1]] if day else []))
        require(status == 0, said)

    reply = source.ask("POST", "/v1/keys", json.dumps({"name": "leaked", "role": "read-write"}))
    require(reply.status < 300, f"set-up: {reply}")
    key = json.loads(reply.body)
    key["id"] = key["token"].split(".")[0]
    works = lambda site: (
        site.ask("GET", kv("docs/0"), headers={"Authorization": f"Bearer {key['token']}"}).status == 200
    )
    backup(0), print(restore(days[0]))
    if upgrade:
        standby.binary = product()
        standby.stop(1), standby.start(1), standby.healthy(), print(tool(standby, "finish-upgrade"))
    source.ask("DELETE", f"/v1/keys/{key['id']}")
    require(works(standby) and not works(source), "set-up: the key should work only at the standby")
    backup(1), backup(2)
    results = [restore(*days[upgrade or control : 2]), restore(days[2])]
    print(results)
    figure = f"the restores exited {[it[0] for it in results]}; the revoked key works at the standby: {works(standby)}"
    require(any(status and key["id"] in said for status, said in results) or not works(standby), figure)
    return figure
