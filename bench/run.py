#!/usr/bin/env python3
"""Runs experiments from docs/performance.md on fresh reference disks, and prints their figures. Needs root."""

import argparse
import json
import signal
import sys
from pathlib import Path

from cases import CASES
from cluster import Cluster, Figures, Results
from disk import MKFS, REFERENCE_MIB_PER_S


def per_second(series: list[Figures], counter: str) -> float:
    """On the busiest disk."""
    pairs = zip(series[0]["counts"], series[-1]["counts"], strict=True)
    return float(max(last[counter] - first[counter] for first, last in pairs)) / max(len(series) - 1, 1)


def describe(figures: Figures) -> str:
    if not figures.get("series"):
        return " ".join(f"{name}={value}" for name, value in figures.items() if name != "counts")
    series, words = figures["series"], [f"{figures['seconds']:.0f}s {figures['ops_per_s']:.0f}op/s"]
    if not figures["counts"]:
        words.append(f"put={figures['put_mb_per_s']:.1f}MB/s logged={figures['logged_per_acked_byte']}")
    elif figures["acked_bytes"]:
        used = [max(disk["used_bytes"] for disk in series[at]["counts"]) / 1e9 for at in (len(series) // 2, -1)]
        words += [
            f"{figures['put_mb_per_s']:.1f}MB/s written={figures['written_per_acked_byte']}",
            f"worst={figures['worst_disk_bytes'] / figures['acked_bytes']:.3f}",
            f"iops={per_second(series, 'writes'):.0f} cpu={figures['cpu_s_per_acked_gb']}",
            f"gap={figures['longest_put_gap_ms']:.0f} GB={used[0]:.2f}>{used[1]:.2f}",
        ]
    else:
        words.append(f"read={figures['read_mb_per_s']:.0f}MB/s disk={per_second(series, 'read_bytes') / 1e6:.0f}MB/s")
    if figures["puts_per_s"]:
        words.append(f"{figures['puts_per_s']:.0f}put/s B/put={figures['written_bytes_per_put']}")
    words += [f"{kind}={it['p50_ms']:.0f}/{it['p99_ms']:.0f}" for kind, it in figures["latency"].items()]
    return " ".join(words + [f"{fault.upper()}={figures[fault]}" for fault in ("errors", "wrong") if figures[fault]])


def ending(cluster: Cluster, results: Results) -> Figures:
    """Whether the replicas ended caught up, and what the first node's cleanup did."""
    healthy_after_s, nodes = cluster.until_healthy(), cluster.status()["nodes"]
    disk = nodes[0]["metrics"]["disk"]
    return {
        "healthy_s": healthy_after_s,
        "MiB": max(figures.get("peak_memory_bytes") or 0 for figures in results.values()) >> 20,
        "files": disk["files"],
        "rewritten_MB": disk["rewritten_bytes_total"] // 10**6,
        "piece_KB": disk["freed_bytes_total"] // max(disk["freed_pieces_total"], 1) // 1000,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--binary", default="target/release/oncekv", help="the build to measure")
    parser.add_argument("--node-binary", help="another build for the nodes, under the same client")
    parser.add_argument("--dir", default="/var/tmp", help="where the disks' images go")
    parser.add_argument("--port", type=int, default=7400, help="as for `oncekv dev`")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `oncekv dev`")
    parser.add_argument("--text", help="for the cases with text: a file or a folder, as for `oncekv bench`")
    parser.add_argument("--versions", help="for the cases with versions of files: a folder, as for `oncekv bench`")
    parser.add_argument("--memory-gib", type=float, help="a limit for each node, its page cache included")
    parser.add_argument("--fs", choices=MKFS, default="ext4", help="the file system")
    parser.add_argument("--disk-gib", type=float, default=4, help="each disk's size; the data is scaled to match")
    parser.add_argument(
        "--disk-mib-s", type=int, default=REFERENCE_MIB_PER_S, help="each disk's cap on reads, and on writes"
    )
    parser.add_argument("--nodes", type=int, default=3, help="for the trials of overload")
    parser.add_argument("--endpoint", help="for the scale and loss cases: a running, empty cluster with such disks")
    parser.add_argument("--clients", type=int, default=1, help="with --endpoint: how many machines run this at once")
    parser.add_argument("--rate", type=int, help="for saves, edits and losses: an open loop, in operations a second")
    parser.add_argument("--steady-gb", type=float, default=10, help="how much to overwrite, on a disk of 4 GiB")
    parser.add_argument("--seconds", type=int, help="end the overwriting after this long")
    parser.add_argument("--save", type=Path, metavar="DIR", help="keep every figure, in DIR/CASE.json")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failed = False
    for name in options.cases:
        with Cluster(options) as cluster:
            results = CASES[name](cluster)
            print(name, *(f"  {phase} {describe(figures)}" for phase, figures in results.items()), sep="\n", flush=True)
            if cluster.pids:
                results["end"] = ending(cluster, results)
                print("  end", describe(results["end"]), flush=True)
                failed |= "FAILED" in results or results["end"]["healthy_s"] is None
        if options.save:
            (options.save / f"{name}.json").write_text(json.dumps(results))
    sys.exit(failed)


if __name__ == "__main__":
    main()
