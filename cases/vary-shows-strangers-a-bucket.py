"""A stranger gets an object of a private bucket that has a CORS rule for another origin, and one of a bucket that
doesn't exist. The two refusals must be alike. `control` sets no CORS rule. It takes seconds.
"""

import sys

from lib.access import Secured
from lib.harness import check, judge

CORS = (
    b"<CORSConfiguration><CORSRule><AllowedOrigin>https://app.example</AllowedOrigin>"
    b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
)


@check
def main():
    cluster = Secured()
    cluster.must("PUT", "/payroll")
    if "control" not in sys.argv:
        cluster.must("PUT", "/payroll", "cors=", CORS)
    replies = [cluster.s3("GET", f"/{bucket}/any", signed=False) for bucket in ("payroll", "unknown")]
    real, absent = [(reply.status, sorted(reply.headers)) for reply in replies]
    return judge(real == absent, f"the bucket gave {real}, and an absent one {absent}")
