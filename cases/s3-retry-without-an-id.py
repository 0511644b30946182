"""An S3 client that sends no invocation id, as s5cmd and mc don't, loses the answer to a put. Another client overwrites
the object. The first then sends its put again, which must not undo that. `control` gives it an Idempotency-Key. It
takes seconds.
"""

import sys

from lib.cluster import Cluster
from lib.crowds import send, signed
from lib.harness import check, require


@check
def main():
    port = Cluster().port + 1000
    headers = {"idempotency-key": "once"} if "control" in sys.argv else {}
    attempt = signed("PUT", "/docs/report", body=b"first", headers=headers)
    requests = [signed("PUT", "/docs"), attempt, signed("PUT", "/docs/report", body=b"later"), attempt]
    statuses = [send(port, request).status for request in requests]
    require(set(statuses) == {200}, f"the requests got {statuses}")
    value = send(port, signed("GET", "/docs/report")).body
    require(value == b"later", f"the retry brought back {value}")
    return "the later put stands"
