"""A stranger gets a public object by a link to which two programs have each added `utm_source`. Unknown parameters are
to be ignored, so it must be served. With `control` the two have different names. It takes seconds.
"""

import json
import sys

from lib.access import Secured
from lib.harness import check, judge

STATEMENT = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::docs/*"}


@check
def main():
    cluster = Secured()
    cluster.must("PUT", "/docs")
    cluster.must("PUT", "/docs", "policy=", json.dumps({"Statement": STATEMENT}).encode())
    cluster.must("PUT", "/docs/logo", body=b"a logo")
    query = "utm_source=mail&" + ("utm_medium=web" if "control" in sys.argv else "utm_source=web")
    reply = cluster.s3("GET", "/docs/logo", query, signed=False)
    return judge(reply.body == b"a logo", f"?{query} got {reply.status}: {reply.body[-170:].decode()}")
