"""Three nodes meet several crowds at once for 30 s: 11,000 clients save small values with long metadata, 150 save
drafts of 1 MB, 60 list a first page, 20 save and 40 read texts of 16 MB, and 100 edit those. Each may refuse any, but
must stay within 512 MiB. Takes about a minute. With `control`, only the drafts are saved.
"""

import os
import sys

from lib.cluster import Cluster, kv
from lib.crowds import LIMIT_MIB, crowd, peak_mib, plain
from lib.harness import check, judge, require

TEXT, NOTE = os.urandom(8_000_000).hex().encode(), os.urandom(8000)
EDIT = {"content-type": "application/vnd.oncekv.edits", "if-match": "*"}
CROWDS = [
    (
        150,
        lambda client, turn: plain(
            "PUT", f"/v1/kv/drafts/{client}/{turn % 3}", TEXT[client * 30_000 + turn : client * 30_000 + 1_000_000]
        ),
    ),
    (
        11_000,
        lambda client, turn: plain(
            "PUT",
            f"/v1/kv/notes/{client}/{turn}",
            NOTE,
            {"oncekv-attributes": "about=" + "x" * 7500, "idempotency-key": "once", "cookie": "y" * 7000},
        ),
    ),
    (20, lambda client, turn: plain("GET", "/v1/scan?prefix=notes/&limit=20")),
    (20, lambda client, turn: plain("GET", "/v1/scan?prefix=notes/&limit=3000")),
    (20, lambda client, turn: plain("GET", "/v1/scan?prefix=texts/&values=true&limit=3")),
    (20, lambda client, turn: plain("PUT", f"/v1/kv/texts/{client % 20}", TEXT)),
    (40, lambda client, turn: plain("GET", f"/v1/kv/texts/{client % 20}")),
    (100, lambda client, turn: plain("PATCH", f"/v1/kv/texts/{client % 20}", b"5 1 5000\n" + TEXT[:5000], EDIT)),
]


@check
def main():
    cluster = Cluster()
    require({cluster.ask("PUT", kv(f"texts/{number}"), TEXT).status for number in range(20)} == {200}, "a put failed")
    kinds = [request for count, request in CROWDS[: 1 if "control" in sys.argv else None] for _ in range(count)]
    ports = [cluster.port + node for node in range(3)]
    statuses, slowest = crowd(ports, len(kinds), 30, lambda client, turn: kinds[client](client, turn))
    figure = f"{len(kinds)} clients got {statuses}, the slowest in {slowest} s; a node held {peak_mib(cluster)} MiB"
    return judge(peak_mib(cluster) <= LIMIT_MIB, figure)
