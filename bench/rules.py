#!/usr/bin/env python3
"""Times rules, kept versions and expiry through each interface, and prints milliseconds. It needs botocore."""

import argparse
import json
import os
import time
from functools import partial

from interfaces import BUCKET, Api, Nodes, add_options, in_scratch_folder, timed

VALUE_BYTES = 8000
RUNS = 21
EXPIRING_KEYS = 300_000
ENABLE = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def history(nodes: Nodes, http: Api, s3: Api, depth: int) -> None:
    name, key, first = f"{depth} versions", f"{depth}.txt", os.urandom(VALUE_BYTES)
    versions = []
    for number in range(depth):
        http.ask("PUT", http.path(key), os.urandom(VALUE_BYTES) if number else first)
        versions.append(http.etag.strip('"'))
    doomed = iter(versions[1:])
    for face, api, query in [("HTTP", http, "version"), ("S3", s3, "versionId")]:
        path = f"{api.path(key)}?{query}="
        timed(f"{name}, {face}, put", api.prepare("PUT", api.path(key), os.urandom(VALUE_BYTES)), RUNS)
        timed(f"{name}, {face}, get of the current", api.prepare("GET", api.path(key)), RUNS)
        assert timed(f"{name}, {face}, get of the oldest", api.prepare("GET", path + versions[0]), RUNS) == first
        timed(f"{name}, {face}, delete of an old one", api.prepare("DELETE", path + next(doomed)))
    timed(f"{name}, HTTP, list", http.prepare("GET", f"/v1/scan?versions=true&prefix={BUCKET}/{key}"), 5)
    timed(f"{name}, S3, a page", s3.prepare("GET", f"/{BUCKET}?prefix={key}&versions="), 5)
    timed(f"{name}, versions", partial(nodes.run, "versions", f"{BUCKET}/{key}"), 5)
    timed(f"{name}, versions --restore", partial(nodes.run, "versions", f"{BUCKET}/{key}", "--restore", versions[0]), 5)
    assert s3.ask("GET", s3.path(key)) == first


def mass_expiry(nodes: Nodes) -> None:
    def wait() -> None:
        http = Api(nodes, False)
        while json.loads(http.ask("GET", "/v1/scan?prefix=tmp/&limit=1").splitlines()[-1])["count"]:
            time.sleep(0.1)

    timed("rule set", partial(nodes.run, "rule", "set", "tmp/", "--expire=1d"), 3)
    keys = nodes.load("tmp/", EXPIRING_KEYS * 100, "--size=100")
    nodes.run("rule", "set", "tmp/", "--expire=1s")
    timed(f"{keys} keys expire at once", wait)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    with in_scratch_folder(parser.parse_args()) as nodes, nodes.running("start"):
        http, s3 = Api(nodes, False), Api(nodes, True)
        s3.ask("PUT", f"/{BUCKET}")
        timed("S3, a put with no versioning", s3.prepare("PUT", s3.path("plain"), os.urandom(VALUE_BYTES)), RUNS)
        timed("PutBucketVersioning", s3.prepare("PUT", f"/{BUCKET}?versioning=", ENABLE))
        for depth in (10, 9900):
            history(nodes, http, s3, depth)
        mass_expiry(nodes)
        nodes.run("verify")


if __name__ == "__main__":
    main()
