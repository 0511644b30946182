#!/usr/bin/env python3
"""Builds target/guided/release/oncekv, which the compiler optimizes by a profile of the usual workloads.

It builds twice, and needs `ss`, and an `llvm-profdata` of the LLVM version that `rustc -vV` shows.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from compare import measure
from counts import CASES, add_options

ROOT = Path(__file__).resolve().parents[1]
TARGET = ROOT / "target/guided"
TRAINING = [*CASES, "put@5000", "autosave@3000", "put+tls", "s3-put+tls", "get+tls"]


def build(flag: str) -> None:
    words = ["cargo", "build", "--release", "--locked", "--package=oncekv", f"--target-dir={TARGET}"]
    subprocess.run(
        words, check=True, cwd=ROOT, env=os.environ | {"RUSTFLAGS": f"{os.environ.get('RUSTFLAGS', '')} {flag}"}
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--llvm-profdata", default="llvm-profdata")
    add_options(parser)
    parser.set_defaults(binary=TARGET / "release/oncekv", sessions=2000, seconds=2)
    options = parser.parse_args()
    subprocess.run([options.llvm_profdata, "merge", "--version"], check=True)
    with tempfile.TemporaryDirectory() as profiles:
        build(f"-Cprofile-generate={profiles}/raw")
        for case in TRAINING:
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
                measure(options, case, Path(folder))
        subprocess.run([options.llvm_profdata, "merge", f"--output={profiles}/all", f"{profiles}/raw"], check=True)
        build(f"-Cprofile-use={profiles}/all")


if __name__ == "__main__":
    main()
