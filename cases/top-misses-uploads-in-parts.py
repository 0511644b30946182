"""For 12 s Ada sends parts of an upload, and Bob makes one put for every ten of them. `top` must name Ada's folder as
busier than Bob's. With `control` she sends the same bytes as plain puts. It takes about 15 s.
"""

import json
import re
import sys
import time

from lib.access import Secured
from lib.harness import check, judge


@check
def main():
    cluster = Secured()
    cluster.must("PUT", "/docs")
    upload = re.search(r"<UploadId>(\w+)<", cluster.must("POST", "/docs/ada/film", "uploads=").body.decode())[1]
    end = time.monotonic() + 12
    while time.monotonic() < end:
        for number in range(1, 11):
            query = "" if "control" in sys.argv else f"partNumber={number}&uploadId={upload}"
            cluster.must("PUT", "/docs/ada/film", query, bytes(100_000))
            time.sleep(0.02)
        cluster.must("PUT", "/docs/bob/note", body=b"x")
    folders = json.loads(cluster.ask("GET", "/v1/top").body)["folders"]
    rates = {folder["name"]: round(folder["writes_per_second"], 1) for folder in folders}
    return judge(rates.get("docs/ada/", 0) > rates.get("docs/bob/", 0), f"top gives these writes a second: {rates}")
