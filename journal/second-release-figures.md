# The second release's figures

The runs behind the manual of 0.2.0. Today's figures are in [Performance](../docs/internals/benchmarks.md), which also explains the terms and the
commands. Where that page has the same case, it supersedes this one. The speeds of text here were limited by eight shared cores: the
same release gives about twice as many autosaves on a quiet machine of 32.

## Method

Three nodes and the client run on one VM with 8 AMD EPYC cores, over loopback, with default settings. The VMs' hosts are
shared, so runs that use up the cores differ by up to a half. [Sizing](../docs/sizing.md) has the runs on separate machines.

Each node has a *reference disk* of its own: a 4 GiB loop device with ext4, which the kernel caps at 105 MB/s and 3,000
operations a second, each way. The caps apply in slices of 100 ms, so a saturated disk shows waits of that length. The
disks' images are in memory, which makes syncs cheaper than a drive's.

The text is 49 MB of prose, markup, JSON and source, which compresses to 0.21. No answer was wrong, no request failed, and the replicas
ended caught up. "Written" is the mean of the three disks. Figures in **bold** missed the goals of the time.

A range is that of all runs. Figures are of `bf42958` under [Steady state](#steady-state) and [Latency](#latency), and elsewhere of `07c332f`.

## Steady state

A load, and then 45 to 70 s of saves from 128 clients, as fast as they go. Two or three runs each, on different machines.

| Case | Goal: MB/s, written | MB/s | Written | Put p99, ms | Peak MiB | Release 0.1.0: MB/s, written |
|---|---|---|---|---|---|---|
| `autosave` | 500, 0.10 | **238 to 314** | 0.08 | 40 | 456 | 99, 1.06 |
| `text-drafts` | 280, 0.35 | **227** to 303 | 0.25 | 47 | 460 | 99, 1.06 |
| `text-drafts-full`: 75% full after compression | 200, 0.50 | 203 to 238 | 0.29 | 44 | 477 | Doesn't fit |
| `half-text` | 150, 0.68 | 171 | 0.61 | 199 | 387 | 103, 1.02 |
| Random `documents` | 103, 1.02 | 103 | 1.02 | 304 | 290 | 103, 1.02 |
| Random `drafts` | 99, 1.06 | 101 | 1.04 | 106 | 337 | 99, 1.06 |
| Random `mixed-small`: 4 to 256 KB, mean 16 | 80, 1.35 | 81 to 90 | 1.16 to 1.22 | 79 | 374 | 73, 1.16 |
| Random `16KiB` | 80, 1.3 | 81 to 87 | 1.17 to 1.27 | 90 | 312 | 78, 1.05 |
| Random `8KiB` | 55, 1.6 | 58 to 63 | 1.43 to 1.46 | 90 | 330 | 44, 1.14 |

- Latency and memory are the worst run's. A node should stay within 512 MiB.
- On the busiest hosts, 30 s runs of `07c332f` gave **53** for `8KiB`, **64** for `16KiB` and **77** for `mixed-small`.
- Small values trade bytes for operations on a disk that is short of those. With no cap on operations, `8KiB` writes **1.13**; the goal is 1.10.
- With 32 cores on a contended host, taking turns with the release three times for 20 s, `07c332f` gave 208 to 336 MB/s for
  `autosave`, and 238 to 285 for `text-drafts`.
- In the first four cases used space still grew during the runs, by up to 0.4 GB.

[compression.md](compression.md) has what compression and deltas each gain.

## Against other stores

Reference disks that are 37% full, as etcd runs out of space at 75%. A second load generator, which shares no code with oncekv, drove each
store for 25 s with 128 workers. They had nine cores that other work was also using, so only etcd and Garage reached a disk's cap,
and the others' speeds are floors. Cells are MB/s (written), over one to four runs. The goal is three times the best peer.

| Store | `autosave` | `text-drafts` | Set-up |
|---|---|---|---|
| oncekv, at about `2fea631` | 121 to 318 (0.08) | **92** to 242 (0.25) | Defaults |
| etcd 3.4.16 | 27 to 28 (3.9) | 33 to 41 (2.5 to 3.2) | Compaction every 5 or 10 s; it has no compression. Three more runs filled the disks |
| SeaweedFS 4.18 | 8 (1.6) | 5 (2.1) | Three copies, synced by `chattr +S`; gzip; metadata in etcd |
| MinIO 2025-01-20 | 6 to 7 (2.0) | 5 (2.6) | One process on three drives, which stores 1.5 copies; compression on |
| Garage 2.2 | 0.9 (13) | 0.8 (15) | Three copies, synced; Zstandard 1. It had loaded only 60 MB |

These are the newest builds on conda-forge. On random `documents`, etcd gave 40 MB/s and release 0.1.0 gave 102:
[first-release-figures.md#against-other-stores](first-release-figures.md#against-other-stores) has those runs.

## Latency

`CASE-70` finds the full speed, and then holds 70% of it in an open loop, where each operation is timed from when it was due. The goal is a
p99 under 50 ms. Cells are the worse of two runs.

| | `autosave` | `text-drafts` | `half-text` | `documents` | `drafts` | `mixed-small` | `16KiB` | `8KiB` |
|---|---|---|---|---|---|---|---|---|
| Put p99, ms | 45 | 36 | 27 | 16 | 32 | **59** | **52** | 39 |
| Get p99, ms | 41 | 19 | 11 | 7 | 10 | 19 | 22 | 24 |
| Written | 0.10 | 0.26 | 0.64 | 1.07 | 1.30 | 1.45 | 1.52 | 1.54 |

An open loop writes more, as cleanup uses what the disk has to spare. In `drafts-outage`, a node is killed at 71 MB/s and returns
10 s later. It has caught up 5 s after that, and the worst second meanwhile has a put p99 of 58 to 241 ms, over six runs.

## Reading, and giving space back

| Case | What it does | Result |
|---|---|---|
| `drafts-cold`, `8KB-cold` | Loads in random order, waits until sorting has ended, and scans each folder with its values | 304 and 297 MB/s, of the three disks' 315. Sorting 8 KB values on so full a disk writes them 2.4 times more |
| `sorting-under-load` | Leaves 0.8 GB of 8 KiB values for two minutes beside 40 MB/s of saves, and scans them | 120 KiB for each read of the disk. The saves' p99 is 13 ms |
| `documents-delete`, `drafts-delete` | Deletes 90% of the data | Used space is under 1.3 times the live data after 13 s, and 1.19 after a minute |

## Other workloads

Random bytes with uniform keys, from 32 clients, for 30 s. The case is `NAME-uniform-75` where no other is named.

| Name | What it is | MB/s | Written | Put p99, ms |
|---|---|---|---|---|
| `documents-uniform-85`, `drafts-uniform-85` | 85% full | 103, 99 | 1.02, 1.06 | 101, 67 |
| `churn` | `drafts` with 50% puts and 40% deletes | 96 | 1.09 | 67 |
| `shift` | 16 KiB values are thinned out, and then 1 MB values live in the holes | 104 | 1.01 | 602 |
| `lone` | `documents` from one client; 1 GiB disks | 67 | 1.06 | 6 |
| `small-uniform-37` | 1 to 4 KB; 1 GiB disks | 14 | 2.25 | 8 |
| `large` | 2 to 16 MiB, whose uploads [wait their turn](../docs/internals/memory.md#waiting-for-memory) | 105 | 1.00 | 4,825 |

## No caps

Three runs each, taking turns with release 0.1.0.

| Case | Goal | Result | Release 0.1.0 |
|---|---|---|---|
| `documents-uncapped-3x32`, on one real disk: MB/s | | 443 to 484 | 423 to 465 |
| Its CPU-seconds a GB, for each replica | 1 | **2.3 to 2.5** | 2.1 to 2.4 |
| `8KiB-memory`: folders in memory, 32 cores; puts a second | 2.5 times | **50,000 to 61,000** | 29,000 to 31,000 |
| `drafts-memory`, the same | Twice | **33,000 to 40,000** | 20,000 to 22,000 |

One thread runs all of a node's ranges, and that limits small puts. [cpu.md](cpu.md) has the profile.

## Each interface

```sh
bench/interfaces.py          # and with --tls; --bytes and --keys set the sizes. Needs botocore
```

One run, with one uncapped disk and no TLS. First, one request at a time, as the median in ms. HTTP and S3 go to the first node, and the
client crate to the leader. A command also starts a process, which takes 4 ms, and connects.

| | HTTP | S3 | Client crate | Command | The machine's limit |
|---|---|---|---|---|---|
| Put, 8 KB | 1.7 | 1.8 | 1.3 | 7.1 | 0.12 for a synced write |
| Get, 8 KB | 0.60 | 0.64 | 0.52 | 5.6 | 0.09 for a trip over loopback |
| Put, 16 MiB | 25 | 48 | 19 | 33 | 13 for three synced writes; S3 adds an MD5 |
| Get, 16 MiB | 7 | 5 | 10 | 19 | 7 over loopback |

| Seconds | 2 GB of documents | A million values of 100 bytes |
|---|---|---|
| Client crate: load | 2.4 | 29 |
| `cp -r` up, and down | 1.9, 3.1 | |
| `backup`, `restore` | 2.7, 2.7 | 11, 32 |
| `verify` | 1.1 | 0.6 |
| HTTP scan, S3 listing, `ls` | | 2.6, 2.5, 2.7 |
| `ls -d`, with 100 keys a subfolder | | 0.19 |
| `rm -r` | 0.06 | 2.4 |
| S3: list a page, and `DeleteObjects` | | 14 |
| `node drain`, of one node in four; copies are paced | 12 | |

Copying the 2 GB once takes 1 s. A new cluster is ready in 0.5 s, and a restarted one in 0.3 s. The widest gap is a lone small put, at
eleven times a synced write: [interface-timings.md](interface-timings.md) has the causes.

## Deleting and purging

`rm -r` above deletes 410,000 keys a second. It takes one step at a time, so more nodes don't speed up one prefix. These ran on three cores
of a busy machine, where it deleted 112,000 to 161,000:

| `purge` of | Took |
|---|---|
| Two million values of 100 bytes, with 240 MB of index a node | 7.2 s |
| 130 MB of documents, under 300 operations a second | 1.6 s |

## Large nodes

### 100 million keys

On release 0.1.0, memory stays under 500 MiB, as with 10 million, and a restart after `kill -9` takes under 10 s. Restarts were not shown to
be within twice those at 10 million. [many-keys.md](many-keys.md) has the method and each run.

### Catch-up

A node that missed changes to 2,000 keys was sent 0.4 MB, whether the cluster had 200,000 keys or two million. From its start until
the cluster was healthy took 1.1 to 1.4 s with the first, and 1.4 to 1.9 s with the second. The nodes read about four times as
much with the second. The cases are `catch-up-200k` and `catch-up-2000k`, on three shared cores with the data in memory;
[catch-up.md](catch-up.md) has each run.

### A 15 TB node

```sh
cargo run --release -p oncekv-host --example large_disk -- DIR 15 750 1
```

That keeps a real journal and index, and only a list of the value files: 20 million values with a mean of 750 KB on a
20 TB disk, overwritten once. It ran on release 0.1.0, on a busy machine. This release has peaked at 408 MiB in a run of 0.6 TB.

| Figure | Result |
|---|---|
| Used space | Level at 17.26 TB, in 64,369 files, of which at most 1,024 are open |
| Index | 1.2 GB |
| Peak memory | 258 MiB; 323 after reopening in the same process |
| Reopening with no last checkpoint | 0.76 s |
| Longest step of 1,024 puts | 50 to 290 ms |
