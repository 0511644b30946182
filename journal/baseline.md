# The baseline

The baseline is commit **`aec3f09`**, the first that ran as a cluster. Later versions are timed against it in
[the first release's figures](first-release-figures.md#against-the-baseline). It already wrote new values into dead values' blocks.

Three nodes on reference disks load 2 GB of `documents`, and then overwrite 10 GB, more than the disks hold:

```sh
bench/run.py baseline --node-binary PATH_TO_A_BUILD_OF_aec3f09
```

| Phase | MB/s | Bytes written a byte | Put p50 / p99, ms | CPU-seconds a GB a replica | Used space |
|---|---|---|---|---|---|
| Load, 2 GB | 82.3 | **1.032** (goal: 1.10) | 78 / 161 | 2.1 | 2.10 GB at the end |
| Overwrite, 10 GB | 85.5 | 1.022 | 51 / 146 | 3.5 | Level at 2.61 GB |

There was no error and no wrong answer, and all replicas ended caught up. The largest node's peak memory was
**330 MiB** (goal: 512).

This is one run. Two other clusters shared the machine's real disk meanwhile, which slows syncs, so the speeds are
lower than the baseline gets alone. The kernel's byte counts are for each loop device.

Alone, and in turns with `942d6bf`, it reached the cap as well. So the comparison shows what the later work
cost, which on these disks is no speed, and what it saved, which is over a quarter of the CPU.

The tests with `kill -9` came a few commits later, and found faults in the baseline. It is a mark for speed, not a
version to run.
