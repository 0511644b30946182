#!/usr/bin/env python3
"""Autosaves in an open loop on three zones, of which one is cut off silently for a while. It counts the bytes between zones.

Each zone is a network namespace, so run it as root under `unshare -n`. `timeline.py` reads the folder that it leaves.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from disk import run

ZONES = range(3)
LOST = ZONES[-1]
SETTINGS = """
name = "n{node}"
host = "n{node}"
zone = "z{zone}"
cluster = "zones"
dir = "n{node}"
founders = {founders}
http.listen = "{http}"
s3.listen = "{s3}"
peer.listen = "{peer}"
auth.required = false
tls.clients = false
tls.peers = false
storage.capacity = "2GiB"
"""


def address(node: int, first_port: int) -> str:
    return f"10.0.{node % len(ZONES)}.2:{first_port + node}"


class Zones(ExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.holders: list[int] = []

    def spawn(self, output: str, *words: str) -> subprocess.Popen[bytes]:
        file = self.enter_context((self.options.out / output).open("w"))
        process = self.enter_context(subprocess.Popen(words, stdout=file, stderr=file))
        self.callback(process.terminate)
        return process

    def within(self, zone: int) -> tuple[str, ...]:
        return ("nsenter", "--net", f"--target={self.holders[zone]}")

    def connect(self) -> None:
        """All traffic between zones is routed through our own namespace."""
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.holders = [self.spawn("holders.log", "unshare", "--net", "sleep", "infinity").pid for _ in ZONES]
        for zone, holder in enumerate(self.holders):
            while Path(f"/proc/{holder}/ns/net").samefile("/proc/self/ns/net"):
                time.sleep(0.01)
            outer = f"link add z{zone} type veth peer eth0 netns {holder}", f"addr add 10.0.{zone}.1/24 dev z{zone}"
            for step in (*outer, f"link set z{zone} up"):
                run("ip", *step.split())
            inner = f"addr add 10.0.{zone}.2/24 dev eth0", "link set eth0 up", "link set lo up"
            for step in (*inner, f"route add default via 10.0.{zone}.1"):
                run(*self.within(zone), "ip", *step.split())

    def start_nodes(self) -> None:
        folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="oncekv-", dir=self.options.dir)))
        founders = json.dumps([address(node, 9400) for node in range(self.options.nodes)])
        sampler = str(Path(__file__).with_name("machine.py"))
        for node in range(self.options.nodes):
            zone, settings = node % len(ZONES), folder / f"n{node}.toml"
            http, s3, peer = (address(node, port) for port in (7400, 8400, 9400))
            settings.write_text(SETTINGS.format(node=node, zone=zone, founders=founders, http=http, s3=s3, peer=peer))
            run(self.options.binary, "init", f"--config={settings}")
            self.spawn(f"n{node}.log", *self.within(zone), self.options.binary, "serve", f"--config={settings}")
            self.spawn(f"n{node}.counters", *self.within(zone), sys.executable, sampler, f"http://{http}")

    def start_client(self, zone: int) -> subprocess.Popen[bytes]:
        options = self.options
        words = (
            f"bench --keep --json --timeout=60s --endpoint=http://{address(zone, 7400)} --seed={zone + 1} "
            f"--workload=autosave --text={options.text} --steady=10TB --rate={options.rate // LOST} "
            f"--duration={2 * options.calm_s + options.cut_s}s --trace={options.out}/c{zone}.csv {options.bench}"
        )
        command = ("env", f"ONCEKV_ZONE=z{zone}", options.binary, *words.split())
        return self.spawn(f"c{zone}.log", *self.within(zone), *command)


def crossed_bytes() -> int:
    links = json.loads(run("ip", "-json", "-stats", "link", "show", "type", "veth"))
    return sum(link["stats64"]["rx"]["bytes"] for link in links)


def cut_off(seconds: int) -> None:
    rules = f"type filter hook forward priority 0; iifname z{LOST} drop; oifname z{LOST} drop;"
    run("nft", f"table ip cut {{ chain forward {{ {rules} }}; }}")
    print(f"cut at {time.time():.0f}", flush=True)
    time.sleep(seconds)
    run("nft", "delete table ip cut")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the results")
    parser.add_argument("--binary", default="target/release/oncekv")
    parser.add_argument("--text", required=True, help="as for `oncekv bench`")
    parser.add_argument("--bench", default="--sessions=2000 --load=100MB", help="its further options")
    parser.add_argument("--dir", default="/dev/shm", help="where the nodes' folders go")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--rate", type=int, default=2000, help="operations a second, from the two zones that stay")
    parser.add_argument("--calm-s", type=int, default=40, help="before the cut, and after it")
    parser.add_argument("--cut-s", type=int, default=60, help="0 leaves it out")
    options = parser.parse_args()
    if run("ip", "route").strip():
        parser.error("it changes the network, so run it under `unshare -n`")
    options.out.mkdir(parents=True)
    with Zones(options) as zones:
        zones.connect()
        zones.start_nodes()
        clients = [zones.start_client(zone) for zone in range(LOST)]
        while '"steady"' not in (options.out / "c0.log").read_text() and clients[0].poll() is None:
            time.sleep(0.2)
        time.sleep(options.calm_s / 2)
        before = crossed_bytes()
        time.sleep(options.calm_s / 2)
        print(f"{(crossed_bytes() - before) / (options.rate * options.calm_s / 2):.0f} bytes cross zones an operation")
        if options.cut_s:
            cut_off(options.cut_s)
        failed = sum(client.wait() != 0 for client in clients)
        print(run(options.binary, "verify", f"--endpoint=http://{address(0, 7400)}"))
    sys.exit(f"{failed} clients failed" if failed else 0)


if __name__ == "__main__":
    main()
