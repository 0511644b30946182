"""Batches, rules and scans through the HTTP API."""

import json
from urllib.parse import quote

from lib.harness import require


def set_rule(cluster, prefix, rule, **options):
    """None removes it."""
    method, body = ("DELETE", None) if rule is None else ("PUT", json.dumps(rule))
    for _ in range(10):
        reply = cluster.call(method, "/v1/rules/" + quote(prefix), body, **options)
        if reply.status not in (0, 429, 503, 504):
            break
    require(reply.status in (200, 204), f"the rule got {reply.status} {reply.body[:100]}")


def etag(reply):
    return reply.headers.get("etag", "").strip('"') or None
