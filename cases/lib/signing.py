"""Single attempts at the S3 port of a cluster that asks for no credentials."""

import hashlib
import hmac
import time

S3_PORTS = 1000  # above those of HTTP


def call_s3(cluster, node, method, path, body=None, headers=None, **options):
    """Like Cluster.call(). The path is percent-encoded. Its query is sorted, and has `=` after each name."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {name.lower(): value for name, value in (headers or {}).items()} | {
        "host": f"127.0.0.1:{cluster.port + S3_PORTS + node - 1}",
        "x-amz-date": stamp,
        "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
    }
    names, scope = ";".join(sorted(headers)), f"{stamp[:8]}/us-east-1/s3/aws4_request"
    lines = "".join(f"{name}:{headers[name]}\n" for name in sorted(headers))
    resource, _, query = path.partition("?")
    digest = hashlib.sha256(f"{method}\n{resource}\n{query}\n{lines}\n{names}\nUNSIGNED-PAYLOAD".encode()).hexdigest()
    key = b"AWS4oncekv"
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{digest}"):
        key = hmac.digest(key, part.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential=oncekv/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    )
    return cluster.call(method, path, body, headers, node=node + S3_PORTS, **options)
