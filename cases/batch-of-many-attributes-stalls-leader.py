"""One batch copies 1,000 values of one byte. Each has 8,000 bytes of attributes, as 4,000 short names. It must get 200.
With `control` the same 8,000 bytes are one attribute. It takes about 20 s."""

import itertools
import json
import string
import sys
import time
from urllib.parse import urlencode

from lib.cluster import kv
from lib.harness import check, parallel, require
from lib.tenants import Secured


@check
def main():
    cluster = Secured()
    writer = cluster.key("read-write", "ada/")
    names = ["".join(pair) for pair in itertools.product(string.ascii_letters + string.digits + "-_", repeat=2)][:4000]
    attributes = {"note": "x" * 7996} if "control" in sys.argv else dict.fromkeys(names, "")
    line = lambda **fields: json.dumps(fields, separators=(",", ":")).encode() + b"\n"

    headers = writer | {"Oncekv-Attributes": urlencode(attributes)}
    statuses = parallel(lambda n: cluster.ask("PUT", kv(f"ada/a/{n}"), b"x", headers).status, range(1000), 2)
    require(set(statuses) <= {200, 400}, f"single puts got {set(statuses)}")
    body, began = b"".join(line(copy=f"ada/a/{n}", to=f"ada/b/{n}") for n in range(1000)), time.monotonic()
    status = cluster.call("POST", "/v1/batch", body, writer, node=1, timeout=30).status
    figure = f"the batch got {status} after {time.monotonic() - began:.1f} s"
    require(status == 200, figure)
    return figure
