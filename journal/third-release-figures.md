# The third release's figures

Every run behind [Performance](../docs/internals/benchmarks.md) for 0.3.0, which has the method and the terms. They are of `fd8cc3f`, beside release 0.2.0 (`8ca5414`), on two
fresh VMs of 32 cores. Fixes to recovery, splits and joining came after that commit, and were not measured. No run is left out, and cells give the runs in their order.

The host had other tenants, but was quiet. In the worst round the VM's CPUs waited for it 1% of the time. An hour earlier, on a busy host, one build had given 79 to 546 MB/s.

## Text, saved whole

These are under a second load generator that shares no code with oncekv, with eight threads. Each round ran the three cases on the release, and then on this commit.
*Stolen* is the share of CPU time that the host withheld during the saves. CPU is the sum of the three nodes.

| Case | Build | MB/s | Written | Put p99, ms | Get p99, ms | CPU, s/GB | Peak MiB | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| `autosave` | `fd8cc3f` | 702, 682, 760 | 0.074, 0.074, 0.074 | 16, 14, 13 | 10, 9, 8 | 17.3, 17.4, 16.6 | 406, 408, 407 | 1.2, 2.0, 0.2 |
| | 0.2.0 | 493, 580, 574 | 0.077, 0.076, 0.076 | 30, 26, 28 | 12, 10, 9 | 19.5, 17.3, 17.4 | 436, 462, 463 | 1.6, 0, 0 |
| | etcd | 34 | 3.08 | 402 | 498 | 37.7 | | 0 |
| `text-drafts` | `fd8cc3f` | 411, 416, 417 | 0.253, 0.251, 0.248 | 47, 44, 46 | 8, 7, 7 | 23.2, 22.2, 21.7 | 235, 238, 240 | 0.4, 0, 0 |
| | 0.2.0 | 377, 397, 394 | 0.255, 0.255, 0.258 | 55, 58, 56 | 10, 8, 7 | 24.7, 22.5, 22.2 | 414, 398, 403 | 2.0, 0.2, 0.1 |
| | etcd | 36 | 2.93 | 300 | 398 | 42.6 | | 0 |
| `autosave-wide` | `fd8cc3f` | 686, 711, 731 | 0.078, 0.078, 0.080 | 17, 15, 15 | 11, 10, 10 | 17.6, 17.4, 17.0 | 426, 430, 426 | 0.9, 0.2, 0.1 |
| | 0.2.0 | 512, 491, 502 | 0.082, 0.079, 0.079 | 35, 29, 31 | 33, 13, 16 | 19.4, 20.1, 19.4 | 437, 435, 435 | 0.4, 0.3, 0.1 |

In both builds, the autosaves with the most stolen time were the slowest, by a tenth or more. Even the quietest run misses 800. So did the [775 to 779 MB/s](annexes.md#figures) of `18da3c9`, which were
of shorter runs under `oncekv bench`.

Used space on the fullest disk, in GB, about every 5 s:

| Run | |
|---|---|
| `autosave`, 1 | 0.75, 0.85, 0.94, 1.07, 1.07, 1.42, 1.40, 1.46, 1.43, 1.47 |
| 2 | 0.75, 0.85, 0.94, 1.05, 1.05, 1.26, 1.38, 1.40, 1.38, 1.47 |
| 3 | 0.75, 0.87, 0.97, 1.08, 1.06, 1.42, 1.40, 1.43, 1.45, 1.48 |
| Release 0.2.0, 2 | 0.73, 0.79, 0.84, 0.93, 1.00, 1.09, 1.09, 1.15, 1.19, 1.19 |
| `text-drafts`, 2 | 0.74, 1.10, 1.24, 1.35, 1.44, 1.52, 1.52 |
| `autosave-wide`, 3 | 0.75, 0.87, 0.96, 1.06, 1.14, 1.46, 1.51 |

The store grows in steps, so 15 level seconds don't prove that it has stopped. Under `autosave` it ends a quarter larger than the release's, which had saved about a fifth less.

## Edits, and folders in memory

These and the rest are under `bench/run.py`, with this commit's client for both builds.

| Case | Build | Puts a second | Bytes for each | Put p99, ms | Peak MiB |
|---|---|---|---|---|---|
| `autosave-edits` | `fd8cc3f` | 38,008; 38,324; 39,125 | 1,913; 1,895; 1,934 | 37, 33, 38 | 476, 468, 468 |
| `autosave-edits-memory` | `fd8cc3f` | 48,237; 46,900; 50,655 | 1,709; 1,683; 1,700 | 23, 24, 21 | 454, 441, 446 |
| `8KiB-memory` | `fd8cc3f` | 72,401; 69,495; 66,609 | | 14, 14, 15 | 275, 279, 279 |
| | 0.2.0 | 50,078; 57,890; 60,781 | | 39, 16, 14 | 292, 262, 269 |
| `drafts-memory` | `fd8cc3f` | 40,094; 42,073; 41,217 | | 24, 23, 22 | 299, 305, 305 |
| | 0.2.0 | 42,220; 41,907; 40,018 | | 21, 20, 21 | 388, 391, 390 |

With their gets and lists, the edits on disks were 41,800 to 43,000 operations a second. The goal counts saves, and so is missed. The worst disk wrote about 1,920 to 2,000 bytes a save.

## Random bytes

Six clusters ran at once. CPU is for each replica.

| Case | Build | MB/s | Written | CPU, s/GB |
|---|---|---|---|---|
| `documents` | `fd8cc3f` | 102.9, 102.9, 102.8 | 1.021, 1.021, 1.022 | 3.4, 3.0, 2.9 |
| | 0.2.0 | 102.6, 102.7, 102.8 | 1.022, 1.023, 1.023 | 2.7, 2.6, 2.5 |
| `drafts` | `fd8cc3f` | 100.6, 100.6, 100.5 | 1.045, 1.044, 1.044 | 6.6, 6.1, 6.4 |
| | 0.2.0 | 101.1, 100.9, 101.0 | 1.040, 1.040, 1.039 | 5.7, 5.6, 5.4 |
| `8KiB` | `fd8cc3f` | 63.8, 66.1, 64.4 | 1.391, 1.377, 1.369 | 24.4, 25.1, 25.8 |
| | 0.2.0 | 64.5, 67.4, 66.4 | 1.392, 1.407, 1.407 | 24.0, 25.4, 25.6 |
| `documents-uncapped-3x32`, alone | `fd8cc3f` | 364, 382, 369 | 1.030, 1.030, 1.030 | 2.96, 2.82, 2.87 |

Three things are worse than in the release, in every pair. `drafts` is 0.4% slower, and 8 KiB 1 to 3%. And `documents` and `drafts` take 8 to 25% more CPU. We did not look for the causes.

The other cases ran once, and the manual has them. The open loop of `text-drafts` gave a put p99 of 55 ms over 25 s. That fits the [earlier runs](annexes.md#figures), with 58 ms
over 14 s and 32 over 30 s, in which the slow puts came while the store learnt the disk's cap. We did not trace this one.

## Over time

The picture is of an earlier and slower commit, `b28a6c9`.

![Throughput, bytes written and put p99 over time, in one run of each text workload](third-release.png)
