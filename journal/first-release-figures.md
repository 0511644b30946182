# The figures of release 0.1.0

Every run behind the first release's manual, kept for comparison. Today's figures are in [Performance](../docs/internals/benchmarks.md) and
[Sizing](../docs/sizing.md).

## Method

Figures are of commit **`942d6bf`**, but for those under [Large nodes](#large-nodes). Three nodes run on one machine,
over loopback, with default settings and 32 clients. The machines were VMs with 32 AMD EPYC cores and 125 GiB of memory,
on shared hosts. [Sizing](../docs/sizing.md) has the runs on separate machines.

Each node has a **reference disk** of its own: a 4 GiB loop device with ext4, which the kernel caps at 105 MB/s and 3,000
operations a second, each way. The caps apply in slices of 100 ms, so a saturated disk shows waits of that length.

```sh
cargo build --release
sudo bench/run.py documents-zipf-75 --save .     # --help lists the cases
bench/plot.py documents-zipf-75.json             # needs matplotlib
```

That takes Python 3.11, the cgroup v1 `blkio` controller and 13 GB free. The script makes the disks, starts a cluster,
and runs [`oncekv bench`](../docs/commands.md#benchmarks), which checks every answer. oncekv gave no wrong one. In the
script's runs of this commit no request failed, and the replicas ended caught up.

| Term | Meaning |
|---|---|
| `documents`, `drafts` | 70% overwrites, 25% gets and 5% folder lists. Values are 8 KB to 2 MB, with a mean of 150 KB or 40 KB |
| 75%, 85%, 37% full | 3.1, 3.5 or 1.5 GB of live values on each disk |
| MB/s | Acknowledged to clients. MB and GB are powers of ten |
| Written | Bytes on each device for each byte acknowledged, by the kernel's count: with the index, cleanup and ext4's journal |
| † | The disks' images were in memory (`--dir` on a tmpfs), so that up to six clusters could run at once. The caps are the same, but syncs are cheaper |

Each figure is from one run. Where there were several, all are given, or their range.

## Steady state

A load, and then 10 GB of overwrites as fast as they go. Used space grew by 40 MB at most in the second half.

| Case | Goal: MB/s, written | MB/s | Written | Put p99, ms | Peak memory, MiB |
|---|---|---|---|---|---|
| `documents-zipf-75` | 90, 1.15 | **102.7** | **1.02** | 101 | 315 |
| `documents-uniform-75` † | 90, 1.15 | 102.5 | 1.02 | 102 | 323 |
| `drafts-zipf-75` † | 80, 1.25 | 98.8 | 1.06 | 68 | 279 |
| `drafts-uniform-75` | 80, 1.25 | **98.6, 98.4** | **1.06, 1.07** | 59, 48 | 278, 281 |
| The same, beside other clusters | 80, 1.25 | 90.9 *, 90.3 ‡ | 1.07 | 38, 51 | 285, 287 |
| `documents-zipf-85` † | Within 15% | 102.6 | 1.02 | 101 | 318 |
| `documents-uniform-85` † | Within 15% | 102.6 | 1.02 | 100 | 329 |
| `drafts-zipf-85` † | Within 15% | 97.9 | 1.06 | 55 | 283 |
| `drafts-uniform-85` † | Within 15% | 93.4 *, 98.6 | 1.06 | 61, 51 | 282, 286 |

\* Five clusters ran at once, and the host kept the VM's cores waiting. `drafts-uniform-75` fell to between 50 and
80 MB/s for 20 s.

‡ It fell for 20 s, to 3 MB/s in the worst second, with put p99 up to 518 ms. The other three clusters, whose images were
in memory, kept their speed, so the host's disk is the likely cause. That was not shown. Alone, no second was under 92 MB/s.

### Against the baseline

[The baseline](baseline.md) and this commit took turns on an otherwise idle machine, three times each, with
`--disk-gib 1.5 --steady-gb 30 --seconds 25`.

| Case | Build | MB/s | Written | Put p99, ms | CPU-seconds a GB a replica |
|---|---|---|---|---|---|
| `documents-zipf-75` | Baseline | 102.3, 102.3, 102.7 | 1.02 | 100, 97, 97 | 3.2, 3.2, 3.2 |
| | Now | 102.3, 102.4, 102.5 | 1.02 | 100, 97, 100 | 2.4, 2.3, 2.3 |
| `drafts-uniform-75` | Baseline | 96.8, 97.8, 97.6 | 1.07 | 52, 58, 56 | 8.5, 8.1, 8.2 |
| | Now | 98.3, 98.2, 97.9 | 1.07 | 61, 61, 49 | 5.7, 5.9, 6.5 |

Both are held by the cap, so their speeds hardly differ. By the medians, this commit takes 27% and 28% less CPU.

### Against other stores

`documents` on reference disks † that are 37% full, as etcd and SeaweedFS run out of space at 75%. A second load
generator, which shares no code with oncekv, drove them all at the same time: a load, 30 s with Zipf keys, and then 30 s with
uniform ones. Each cell is Zipf / uniform, over three runs: the range of MB/s, and the median of the others.

| Store | MB/s | Written | Put p99, ms | Set-up |
|---|---|---|---|---|
| **oncekv** | **101.5–101.8 / 102.5–102.7** | 1.03 / 1.02 | 98 / 98 | Defaults |
| etcd 3.4.16 | 40.1–40.8 / 25.9–27.0 | 2.60 / 3.98 | 596 / 1,001 | Compaction every 10 s; a snapshot every 1,000 entries |
| The same | 31.9–32.7 / 23.9–25.3 | 3.23 / 4.27 | 635 / 792 | Compaction every 5 s |
| SeaweedFS 4.18 | 17.1–18.2 / 19.1–21.9 | 1.55 / 1.62 | 4,572 / 500 | Three copies, synced by `chattr +S`; metadata in etcd; a vacuum every 5 s |
| MinIO 2025-01-20 | 13.6–14.0 / 14.6–15.2 | 1.52 / 1.51 | 3,797 / 599 | One process on three drives, which stores 1.5 times the data and not three copies |
| Garage 2.2 | 3.7 / 3.9 | 4.15 / 3.99 | 2,016 / 1,907 | Three copies; data and metadata synced. It had loaded a sixth of the data when its 60 s ran out |

That is **2.5 times** the best of them with Zipf keys, and 3.9 times with uniform ones; the goal is 2.

- These are the newest builds that we could get from conda-forge. etcd and SeaweedFS have newer versions, which may do better.
- etcd trades space for speed. With compaction every 20 s it stopped answering in two trials, and gave 34 / 36 in two with
  larger batches. Larger batches and another free list gained nothing at 5 s, nor did a later vacuum for SeaweedFS.
- The cap on operations counts heavily. With the cap on bytes alone, an earlier trial gave MinIO 63 / 76 and SeaweedFS 29 / 56.

## Latency

An open loop at about 70% of full speed (71 MB/s), 75% full, for 40 s, all †. Each operation is timed from when it was
due. Each cell is `documents` / `drafts`, in ms, and is the worse of two runs; `drafts-outage` ran once.

| Case | Goal | Put p99 | Get p99 | Longest time with no put acknowledged |
|---|---|---|---|---|
| `-open` | p99 100; gap 500 | 13 / 52 | 7 / 6 | 51 / 67 |
| `-open-scans`: 1% are folder scans with values, whose own p99 is 15 / 15 | Puts keep their p99 | 12 / 53 | 7 / 6 | 23 / 84 |
| `-outage`: a node is killed, returns 10 s later, and has caught up 6 s after that | p99 250 | 14 / 55 | 7 / 6 | 37 / 66 |
| Its worst single second, but for the two after the kill | | 73 / 98 | 54 / 55 | |

A killed process's peers see its connections close at once. A machine that falls silent takes longer to
notice: see [Testing](../docs/internals/testing.md#failover-times).

## Cold scans

A load in random order to 75%, a wait until sorting has ended, and then one scan of each folder with its values. Values
bypass the page cache, and each node caches 64 MiB of them. Reads spread over the replicas, so one disk allows 105 MB/s and
the three 315. The goal is 80% of the disk's speed.

| Case | MB/s in all | Of one disk | Of three |
|---|---|---|---|
| `drafts-cold` † | 298 | 284% | 95% |
| `8KB-cold` †, on 2 GiB disks | 305 | 290% | 97% |

Before any sorting, 8 KiB values scan at 80 MB/s in all. Sorting them on so full a disk is dear: it wrote 3.7 GB on a node,
2.4 times the data, while the disk was idle. `drafts` are large enough that nearly all stay where they are.

## Giving space back

After 90% of the data is deleted, used space should fall under 1.3 times the live data within a minute, unaided. It is
the file system's count, on the fullest disk.

| Case | Under 1.3 after | After a minute |
|---|---|---|
| `documents-delete` † | 13 s | 1.19 |
| `drafts-delete` † | 14 s | 1.21 |

## No caps

8 s of overwrites, 37% full, in three rounds on an otherwise idle machine. The loop devices share one real disk. Each round
began with `fio` on such devices (`fio-3`, `fio-1`), with direct writes and a sync for each 4 MiB or 32 MiB. Its better
figure was 578, 661 and 569 MB/s a disk with three, and 1,929, 1,807 and 1,806 with one.

| Case | Nodes, clients | MB/s | Share of that round's `fio`, % | Writes/s, median | CPU-seconds a GB a replica |
|---|---|---|---|---|---|
| `documents-uncapped-3x32` | 3, 32 | 424, 459, 454 | 73, **69**, 80 | 3,000 | 2.3–2.5 |
| `documents-uncapped-3x256` | 3, 256 | 572, 625, 612 | 99, 95, 108 | 4,000 | 1.6–1.9 |
| `drafts-uncapped-3x256` | 3, 256 | 463, 431, 423 | 80, **65**, 74 | 10,600 | 3.3–3.5 |
| `documents-uncapped-1x256` | 1, 256 | 1,113, 1,016, 1,090 | **58, 56, 60** | 7,100 | 1.7–1.8 |
| `drafts-uncapped-1x256` | 1, 256 | 692, 656, 619 | **36, 36, 34** | 16,200 | 3.3–3.6 |

- **CPU is a miss:** 1.6 to 2.5 times the goal of 1 CPU-second a GB of `documents`. [The journal](cpu.md) has the profile.
- **Speed is partly a miss.** The goal is 70% of `fio`. Three nodes, each with a third of the real disk, meet it in seven
  runs of nine. One node with the whole disk never does.
- A node passes 10,000 writes a second at 40 KB. Alone it reaches 73% of the 1.5 GB/s that is the goal for bursts.

## Other workloads

All †, with uniform keys, 75% full, for 20 to 110 s. The case is `NAME-uniform-75`, but for `shift`.

| Name | What it is | MB/s | Written | Put p99, ms |
|---|---|---|---|---|
| `ascending` | `drafts`, loaded in key order | 95 * | 1.07 | 59 |
| `crowd` | `drafts` from 256 clients; 363 MiB of memory | 99 * | 1.06 | 189 |
| `churn` | `drafts` with 50% puts and 40% deletes | 89 *, 97 | 1.08 | 38, 50 |
| `shift` | 16 KiB values are thinned out, and then 1 MB values live in the holes | 104 | 1.01 | 501 |
| `lone` | `documents` from one client; 1 GiB disks | 48 | 1.06 | 6 |
| `16KiB` | Exactly that size; 1 GiB disks | 58 | 1.06 | 40 |
| `8KiB` | Exactly that size; 1 GiB disks | 31 | 1.11 | 49 |
| `small` | 1 to 4 KB, 37% full; 1 GiB disks | 9 | **2.97** | 44 |
| `large` | 2 to 16 MiB; 384 MiB of memory | 104 | 1.01 | **3,992** |

- The runs marked * are from the same busy spell as in [Steady state](#steady-state).
- Values of 16 KiB or less are held by the cap on operations, as each overwrite takes nearly one.
- Values of 1 to 4 KB are padded to a block. They take twice their size, so they can't fill a disk to 75%.
- With `large`, uploads [wait their turn](../docs/internals/memory.md#waiting-for-memory). 32 of them at once take 1.9 s at the disk's speed.

## Each interface

```sh
bench/interfaces.py          # and with --tls; --bytes and --keys set the sizes. Needs botocore
```

At `942d6bf`. Three nodes and the client shared six cores and one uncapped disk, which other work was using too. Each cell
is **plain / with TLS and a token**, from one run each. Runs differ by up to two times, so don't read much into less.

One request at a time, as the median in ms. HTTP and S3 go to the first node, and the client crate to the leader. A command
also starts a process, which takes 5 ms, and connects.

| | HTTP | S3 | Client crate | Command | The machine's limit |
|---|---|---|---|---|---|
| Put, 8 KB | 1.9 / 2.8 | 2.0 / 2.5 | 1.5 / 1.6 | 9.7 / 21 | 0.2 for a synced write |
| Get, 8 KB | 0.20 / 0.27 | 0.37 / 0.43 | 0.23 / 0.24 | 7.4 / 17 | 0.02 to 0.09 for a trip over loopback |
| Put, 16 MiB | 68 / 96 | 81 / 112 | 48 / 52 | 58 / 98 | 39 for three synced writes; S3 adds an MD5 |
| Get, 16 MiB | 11 / 34 | 16 / 26 | 26 / 33 | 23 / 33 | 10 over loopback |

Documents with a mean of 150 KB, in seconds:

| | 200 MB | 2 GB | The machine's limit for 2 GB |
|---|---|---|---|
| Client crate: load | 1.2 / 1.0 | 8.7 / 8.6 | 9.2 for three copies by `dd` |
| `restore` | 0.61 / 0.83 | 5.9 / 6.0 | The same |
| `cp -r` up | 0.47 / 0.78 | 6.6 / 8.2 | The same |
| `backup` to a synced file | 0.64 / 0.50 | 4.7 / 4.2 | 3.1 for one copy by `dd` |
| `cp -r` down | 0.34 / 0.42 | 3.6 / 4.9 | The same |
| `verify` | 0.39 / 0.42 | 2.8 / 2.6 | 3.4 for three reads by `dd` |
| `rm -r` | 0.07 / 0.07 | 0.56 / 0.44 | |
| `node drain`, of one node in four | 4.6 / 3.6 | 18 / 18 | 3.1; copies are paced |

On reference disks †, whose limit is 9.8 s, 1.03 GB took 9.5 s for `backup`, 10.0 s for `verify` and 11.0 s for `restore`.

One folder of 100-byte values, in seconds. CPU is the limit here, not the disk:

| | 100,000 keys | A million |
|---|---|---|
| Client crate: load, 256 at a time | 4.3 / 10.0 | 81 / 78 |
| HTTP scan | 0.13 / 0.20 | 1.7 / 2.2 |
| S3 listing, page by page | 0.64 / 0.61 | 5.1 / 7.3 |
| `ls` | 0.15 / 0.28 | 1.9 / 2.4 |
| `ls -d`, with 100 keys a subfolder | 0.03 / 0.03 | 0.15 / 0.15 |
| `backup` | 0.43 / 0.57 | 4.5 / 4.6 |
| `restore` | 8.8 / 13 | 111 / 125 |
| `verify` | 0.55 / 0.54 | 7.5 / 7.4 |
| `rm -r` | 2.5 / 2.5 | 41 / 37 |
| S3: list a page, and `DeleteObjects` | 3.0 / 4.7 | 51 / 51 |
| `dev`: restart until ready | 0.29 / 0.37 | 0.30 / 0.27 |

A new cluster is ready in 0.5 s. The widest gaps are a lone small put, at about eight times a synced write, and writing or
deleting tiny values, at 8,000 to 40,000 keys a second. [The journal](interface-timings.md) has the causes.

## Large nodes

### 100 million keys

Memory stays under 500 MiB, as with 10 million, and a restart after `kill -9` takes under 10 s. Restarts were not shown to
be within twice those at 10 million. [The journal](many-keys.md) has the method and each run.

### A 15 TB node

```sh
cargo run --release -p oncekv-host --example large_disk -- DIR 15 750 1
```

That keeps a real journal and index, and only a list of the value files: 20 million values with a mean of 750 KB on a
20 TB disk, overwritten once. It ran at `3bd78e2`, on a busy machine.

| Figure | Result |
|---|---|
| Used space | Level at 17.26 TB, in 64,369 files, of which at most 1,024 are open |
| Index | 1.2 GB |
| Peak memory | 258 MiB; 323 after reopening in the same process |
| Reopening with no last checkpoint | 0.76 s |
| Longest step of 1,024 puts | 50 to 290 ms |

## Method on separate machines

Each node was a VM of its own, with one AMD EPYC core and 4 GiB of memory. Its disk was capped at 8 MiB/s (8.4 MB/s), so that
the disk and not the core set the pace, and `storage.capacity` was 1 GiB, 60% full. Links ran through tunnels, with a round
trip of about 1 ms. Clients had machines of their own: three for 120 nodes, and otherwise one.

The traffic is `drafts` of up to 400 KB, with eight clients a node and every answer checked. Keys follow Zipf 0.99 within
each of many sites, so the hottest takes about an eighth of a disk. Figures begin 40 s after the load, and cleanup runs throughout.
A client tries a refused request again for up to 5 minutes, so only one that never succeeds counts as failed.

```sh
bench/run.py scale-120 --disk-gib 1 --endpoint http://HOST:7400 --clients 3     # on each client machine, at once
bench/run.py loss-120 --disk-gib 1 --endpoint http://HOST:7400 --clients 3 --rate 2350 --seconds 45
sudo bench/run.py loss-120 --disk-gib 0.25 --disk-mib-s 4 --rate 1500           # all on one machine
```

With `--endpoint`, start an empty cluster first, with `repair.after = "10s"`. For 120 nodes on one machine, first raise
[`fs.aio-max-nr`](../docs/configuration.md#the-data-directory) to 100,000: at its default, nodes exit once heavy reads begin.

## Throughput as nodes are added

One run each, of 60 s, at `07ba0fd`. The goal is 85% of what a node gives in a cluster of three.

| Machines | Acknowledged MB/s | For every three nodes | Share | A first load reached 85% of that after |
|---|---|---|---|---|
| 3 | 7.7 | 7.68 | | 1 s |
| 12 | 28 | 7.05 | **92%** | 19 s |
| 40 | 95 | 7.15 | **93%** | 39 s |
| 120 | 283 | 7.06 | **92%** | 36, 48 and 75 s, for the three clients |

The nodes' own counts of what they logged agree within 0.3%, so no follower was being left behind. The goal for spreading
a first load is a minute, which the last client missed. Splits and moves wait in the same queues as puts, so they are slower on
slow disks.

## Losing a machine

120 machines ran at 70% of that speed, in an open loop, and the fullest was destroyed. Where there are three figures, they
are the three clients'.

| | Goal | First run | Second run |
|---|---|---|---|
| It held | | 686 MB, 62 replicas | 682 MB, 68 replicas |
| Failed puts; wrong answers, with every key read back | None | None | None |
| Slowest put around the loss | 3 s | 2.1 s | 2.9 s |
| Put p99 before, ms | | 148, 83, 130 | 143, 82, 77 |
| Put p99 during repair, ms | Twice that | 193, 171, 178 | 247, 206, 182 |
| As a multiple | 2 | 1.3, **2.1**, 1.4 | 1.7, **2.5**, **2.4** |
| Repair, until every route had three live voters | | 69 s | 53 s |
| One peer, at the receivers' median pace | | 900 s | 860 s |
| As a multiple | 10 | 13 | 16 |

**Put p99 during repair misses its goal** for three clients of six. In an [earlier run](pacing.md), one put took 3.4 s. In the second run, one of the 32,000 scans that read the keys
back at full speed was broken off, and would have had to start again.

## Growing, and many nodes

| Case | Result |
|---|---|
| 6 machines grow to 12, with 800 MB and 100 operations a second | At rest in about 70 s. Bytes within 5.5% of the mean; 1.05 times the necessary data moved |
| `oncekv dev --nodes 120` on one machine, with ranges of 2 MiB, 400 MB of drafts and one node killed under load, before `f0ad447` | No error or wrong answer, and `verify` passed on 673 ranges. Idle, a node took 2% of a core and 93 MiB |
| Three idle nodes with 1,219 ranges each, on one machine | 3.5 to 4.2% of a core each, scrub included, and no disk writes after 90 s |
| 122 ranges on 11 nodes, all keys deleted, on one machine | Two ranges within a minute |
