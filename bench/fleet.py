#!/usr/bin/env python3
"""One machine's part of a run on many: a node, or a client that autosaves. All speak TLS, and know their zone, of three.

Make the secrets once, with `oncekv secrets` and all the nodes' hosts. Gather each machine's OUT afterwards, for
`timeline.py` and `breakdown.py`.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from timeline import condense

ZONES = 3
# The caches are those that a node takes by default on a disk of full size.
SETTINGS = """
name = "n{index}"
zone = "z{zone}"
cluster = "fleet"
dir = "n{index}"
founders = {founders}
http.listen = "{listen}:7400"
s3.listen = "{listen}:8400"
peer.listen = "{listen}:9400"
peer.advertise = "{host}:9400"
tls.ca = "{secrets}/ca.crt"
tls.cert = "{secrets}/{host}/node.crt"
tls.key = "{secrets}/{host}/node.key"
auth.admin_key = "{secrets}/admin.key"
storage.cache = "128MiB"
compression.cache = "512MiB"
"""


def sample(options: argparse.Namespace, stack: ExitStack, file: Path, *endpoint: str) -> None:
    hosts = (host for index, host in enumerate(options.hosts) if (index - options.index) % ZONES)
    distant = (f"{host}:{port}" for host in hosts for port in (7400, 9400))
    command = (sys.executable, str(Path(__file__).with_name("machine.py")), *endpoint, "--distant", *distant)
    stack.callback(subprocess.Popen(command, stdout=stack.enter_context(file.open("w"))).terminate)


def node(options: argparse.Namespace, stack: ExitStack) -> int:
    index, host = options.index, options.hosts[options.index]
    founders = json.dumps([f"{it}:9400" for it in options.hosts[:ZONES]])
    settings = options.dir / f"n{index}.toml"
    settings.write_text(SETTINGS.format(zone=index % ZONES, founders=founders, host=host, **vars(options)))
    if index < ZONES:
        subprocess.run((options.binary, "init", f"--config={settings}"), check=True)
    sample(options, stack, options.out / f"n{index}.counters", f"https://{host}:7400")
    log = stack.enter_context((options.out / f"n{index}.log").open("w"))
    return subprocess.run((options.binary, "serve", f"--config={settings}"), stderr=log, check=False).returncode


def client(options: argparse.Namespace, stack: ExitStack) -> int:
    """Its log has what `bench` prints, each line with the Unix time at which that came."""
    folder = options.out / options.run
    folder.mkdir(exist_ok=True)
    name = folder / f"c{options.index}"
    sample(options, stack, name.with_suffix(".counters"))
    endpoint = f"https://{options.hosts[options.index % len(options.hosts)]}:7400"
    words = (
        f"bench --keep --json --timeout=60s --endpoint={endpoint} --seed={options.index + 1} --workload=autosave "
        f"--text={options.text} --steady=10TB --trace={name}.csv --client-zone=z{options.index % ZONES} {options.bench}"
    )
    log = stack.enter_context(name.with_suffix(".jsonl").open("w"))
    time.sleep(max(options.at - time.time(), 0))
    print(json.dumps({"at": time.time()}), file=log, flush=True)
    with subprocess.Popen((options.binary, *words.split()), stdout=subprocess.PIPE) as bench:
        for line in bench.stdout or ():
            print(json.dumps({"at": time.time()} | json.loads(line)), file=log, flush=True)
    condense(name.with_suffix(".csv"))
    return bench.returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder for this machine's results")
    parser.add_argument("index", type=int, help="its number among the nodes, or among the clients")
    parser.add_argument("--hosts", type=lambda it: it.split(","), required=True, help="of all nodes, with commas")
    parser.add_argument("--secrets", type=lambda it: Path(it).resolve(), required=True)
    parser.add_argument("--binary", default="target/release/oncekv")
    roles = parser.add_subparsers(required=True)
    as_node = roles.add_parser("node", help="runs until the node is stopped")
    as_node.add_argument("dir", type=Path, help="where its settings and data go")
    as_node.add_argument("--listen", default="0.0.0.0")
    as_node.set_defaults(role=node)
    as_client = roles.add_parser("client")
    as_client.add_argument("run", help="a name for this run")
    as_client.add_argument("--text", required=True, help="as for `oncekv bench`")
    as_client.add_argument("--bench", default="--load=1GB --workers=256 --duration=60s", help="its further options")
    as_client.add_argument("--at", type=float, default=0, help="the Unix time at which all clients begin")
    as_client.set_defaults(role=client)
    options = parser.parse_args()
    os.environ.update(ONCEKV_CA=f"{options.secrets}/ca.crt", ONCEKV_TOKEN_FILE=f"{options.secrets}/admin.key")
    with ExitStack() as stack:
        sys.exit(options.role(options, stack))


if __name__ == "__main__":
    main()
