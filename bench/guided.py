#!/usr/bin/env python3
"""Builds target/guided/release/oncekv, which the compiler optimizes by a profile of the usual workloads.

It builds twice, and needs an `llvm-profdata` of the LLVM version that `rustc -vV` shows.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from counts import CASES, cluster, drive

ROOT = Path(__file__).resolve().parents[1]
TARGET = ROOT / "target/guided"
TRAINING = [
    *(CASES[case] for case in ("put", "keyed", "autosave", "edit", "get", "s3-put", "s3-get")),
    "--workload=half-text --text={text}",
]


def build(flag: str) -> None:
    words = ["cargo", "build", "--release", "--locked", "--package=oncekv", f"--target-dir={TARGET}"]
    subprocess.run(words, check=True, cwd=ROOT, env=os.environ | {"RUSTFLAGS": flag})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--llvm-profdata", default="llvm-profdata")
    parser.add_argument("--port", type=int, default=7400, help="for the cluster that it trains on")
    parser.set_defaults(binary=TARGET / "release/oncekv", client=None)
    options = parser.parse_args()
    subprocess.run([options.llvm_profdata, "merge", "--version"], check=True)
    with tempfile.TemporaryDirectory() as profiles:
        build(f"-Cprofile-generate={profiles}/raw")
        for arguments in TRAINING:
            load = arguments.format(sessions=200, text=ROOT / "crates") + " --load=100MB --workers=64 --duration=4s"
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, cluster(options, Path(folder), []):
                drive(options, load, lambda _client, _is_end: None)
        subprocess.run([options.llvm_profdata, "merge", f"--output={profiles}/all", f"{profiles}/raw"], check=True)
        build(f"-Cprofile-use={profiles}/all")


if __name__ == "__main__":
    main()
