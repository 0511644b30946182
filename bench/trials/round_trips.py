"""Counts the round trips between zones, and the rounds of syncs, that each kind of request waits for.

It times each on an idle cluster: with no delay, with 40 ms between zones, and with syncs of 20 ms. The client is beside the
node that it asks. It needs botocore, to sign S3's requests.
"""

# mypy: disable-error-code="import-untyped"
import http.client
import json
import os
import re
import statistics
import time
from collections.abc import Callable
from contextlib import closing

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from .site import Reply, Site, kv
from .tools import parallel, require, say

FAR_MS, SLOW_MS = 40, 20
# In the last range, with every key that goes on from it.
HOME = "docs/099/9"
SIZE = 40_000


class Requests:
    def __init__(self, site: Site) -> None:
        self.site, self.upload, self.etag = site, "", ""

    def http(self, node: int, method: str, path: str, body: bytes | None = None) -> None:
        require(self.site.call(method, path, body, node=node).status in (200, 204), f"{method} {path} failed")

    def s3(self, node: int, method: str, path: str, body: bytes | None = None) -> Reply:
        request = AWSRequest(method, f"http://{self.site.ip(node)}:8400{path}", data=body)
        # The fixed pair of a cluster with no access keys.
        S3SigV4Auth(Credentials("oncekv", "oncekv"), "s3", "us-east-1").add_auth(request)
        with closing(http.client.HTTPConnection(self.site.ip(node), 8400)) as link:
            link.request(method, path, body, dict(request.headers.items()))
            reply = link.getresponse()
            require(reply.status < 300, f"{method} {path} got {reply.status}")
            return Reply(reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read())

    def batch(self, node: int, *keys: str) -> None:
        puts = (json.dumps({"put": key, "size": SIZE}).encode() + b"\n" + os.urandom(SIZE) + b"\n" for key in keys)
        self.http(node, "POST", "/v1/batch", b"".join(puts))

    def create(self, node: int) -> None:
        self.upload = re.findall("<UploadId>(.*?)<", self.s3(node, "POST", f"/{HOME}m?uploads").body.decode())[0]

    def part(self, node: int) -> None:
        path = f"/{HOME}m?partNumber=1&uploadId={self.upload}"
        self.etag = self.s3(node, "PUT", path, os.urandom(SIZE)).headers["etag"]

    def complete(self, node: int) -> None:
        part = f"<Part><PartNumber>1</PartNumber><ETag>{self.etag}</ETag></Part>"
        body = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"
        self.s3(node, "POST", f"/{HOME}m?uploadId={self.upload}", body.encode())

    def kinds(self) -> dict[str, Callable[[int], object]]:
        return {
            "put": lambda node: self.http(node, "PUT", kv(HOME), os.urandom(SIZE)),
            "get": lambda node: self.http(node, "GET", kv("docs/099/8")),
            "list 10 of all": lambda node: self.http(node, "GET", "/v1/scan?prefix=docs/&limit=10"),
            "list all ranges": lambda node: self.http(node, "GET", "/v1/scan?prefix=docs/"),
            "batch, one range": lambda node: self.batch(node, HOME + "a", HOME + "b"),
            "batch, two ranges": lambda node: self.batch(node, "docs/000/5", HOME + "b"),
            "S3 put": lambda node: self.s3(node, "PUT", f"/{HOME}s", os.urandom(SIZE)),
            "S3 create upload": self.create,
            "S3 part": self.part,
            "S3 complete": self.complete,
        }


def median_ms(requests: Requests, is_at_leader: bool) -> dict[str, float]:
    times: dict[str, list[float]] = {}
    for _ in range(7):
        for name, send in requests.kinds().items():
            leader = requests.site.routes()[-1].leader or 1
            time.sleep(0.1)
            began = time.monotonic()
            send(leader if is_at_leader else leader % 3 + 1)
            times.setdefault(name, []).append(1000 * (time.monotonic() - began))
    return {name: statistics.median(each) for name, each in times.items()}


def main() -> None:
    with Site(3, sync_ms=0, round_trip_ms=0.001, disk_mib=1024, settings={"range.max_size": "16MiB"}) as site:
        requests = Requests(site)
        requests.s3(1, "PUT", "/docs")
        keys = [kv(f"docs/{at // 10:03}/{at % 10}") for at in range(1000)]
        parallel(lambda key: requests.http(1, "PUT", key, os.urandom(SIZE)), keys)
        time.sleep(15)
        site.settle(20)
        found = []
        for round_trip_ms, sync_ms in (0.001, 0), (FAR_MS, 0), (0.001, SLOW_MS):
            site.spread(round_trip_ms)
            for drive in site.drives.values():
                drive.sync_us = 1000 * sync_ms
            found.append([median_ms(requests, is_at_leader) for is_at_leader in (True, False)])
        say(f"{len(site.routes())} ranges. Round trips + syncs at the last one's leader; at a follower")
    for name in requests.kinds():
        counts = (
            f"{(far[name] - near[name]) / FAR_MS:.1f} + {(slow[name] - near[name]) / SLOW_MS:.1f}"
            for near, far, slow in zip(*found, strict=True)
        )
        say(f"{name:20}", "; ".join(counts))
