# Compression and deltas

## The problem

Random values were at 98% of the disk's speed, and text got no more: 99 MB/s, and 1.06 bytes written for each. Most saves
are text that has barely changed. The goals were 280 MB/s for new text, and 500 for autosaves.

## Where to do it

| Option | Verdict |
|---|---|
| Each replica compresses what it stores | Not built. Three times the CPU, and the network gains nothing |
| The node that a client reaches | Not built. It doesn't know the key's earlier value |
| **The leader, once, off its loop, and it decodes the result before it proposes it** | Kept. The check adds a third to the cost, and keeps a coder's bug from all three copies |
| A chain of deltas, each against the last | Not built. A get would read the chain, and one damaged link lose the rest |
| **One delta against the last whole value** | Kept. A delta grows with each save, so the value is stored whole again when that is cheaper |

## Coders

`cargo run --release -p oncekv-codec --example coders -- FILE`, on 49 MB of prose, markup, JSON and source. Deltas are after 25
small edits. Cells are the stored share, and CPU-seconds a GB on one core of a VM. One run.

| | 8 KB | 40 KB | 2 MB |
|---|---|---|---|
| The sample that spots random bytes | 0.15 s | 0.04 s | 0.001 s |
| Zstandard 1 | 0.259, 4.9 s | 0.213, 3.6 s | 0.174, 2.1 s |
| Zstandard 3 | 0.252, 6.1 s | 0.203, 4.6 s | 0.157, 4.3 s |
| **Zstandard 1, and the check** | 6.7 s | 4.9 s | 3.9 s |
| Decoding | 2.1 s | 1.4 s | 0.6 s |
| Zstandard 3 with the base as its prefix | 0.111, 4.4 s | 0.027, 1.9 s | 0.0006, 1.9 s |
| The same, with decoding the base added, and no check | 6.4 s | 3.2 s | 2.5 s |
| **Our matcher, with decoding the base and the check** | 0.153, 7.3 s | 0.030, 3.1 s | 0.0007, 0.8 s |

We expected our matcher to win at every size. It wins clearly on large values, by the cost of a check at 40 KB, and at 8 KB it
stores over a third more. Zstandard's own deltas would be the simpler choice for small values.

## What each gains

Reference disks, with three nodes and the client on 8 cores, which text uses up. Runs of 30 s at `07c332f`. Within a row the settings took turns
on one machine. Cells are MB/s (written).

| Workload | Neither | Compression alone | With deltas |
|---|---|---|---|
| `autosave` | 99 (1.06), on the release | 291, 290 (0.27) | 332, 310 (0.08) |
| `text-drafts` | 99 (1.06), on the release | 269, 220 (0.25) | 217, 225 (0.25) |
| Random `drafts` | 101.1, 100.9 (1.04) | | 101.0 (1.04) |

- Deltas cut autosaves' bytes to under a third. At 0.27, compression alone would stop at about 390 MB/s on these disks.
- On new text they cost less than these machines can show: the same setting gave 269 and 220. A range where bases
  don't help tries one overwrite in fifty.
- Before [small records](small-records.md) were packed, on a quieter machine, `autosave` gave 390 (0.086) and `text-drafts` 281 (0.27), both at the cap on
  operations.

## Memory

The limit is 512 MiB a node. Peaks are in MiB.

| | `autosave` | Disks full of text | Speed |
|---|---|---|---|
| 96 MiB of bases | 510 to 521; 517 to 563 on 32 cores | 531 | |
| 56 MiB of bases | 465 to 503 | 495, 536 | No change that shows |
| And the allocator gives pages back sooner | 476 to 491 | | Not kept |
| 56 MiB, with huge pages, in shorter runs | 438 to 482 | 427 to 465 | |
| **The same without huge pages**, taking turns | 385 to 442 | 439 | Text: no change that shows. 8 KiB in memory: 3% fewer puts |

[An earlier trial](cpu.md) had found that going without huge pages cost 30% more CPU. It was made on a busy machine, and nine pairs of
`documents` on an uncapped disk now give the same speed, but for one.

## Ranges

4 KiB of a 15 MiB text took 16 to 20 ms, since all of it was read and decoded.

| Option | Verdict |
|---|---|
| Decode only up to the range's end | Not built. It halves the cost at best, and still reads 3 MB |
| A new form, with each frame's checksum in the item | Not built. Up to 768 bytes in every row, entry and listing, and nothing until format 3 |
| A table at the blob's end, with a checksum of its own | Not built. Stale blocks from another value would pass |
| **A table at the blob's end, with the blob's running checksum at each frame** | Kept. The checksum in the index vouches for it, and release 0.2.0 reads the blob as it is |

It now takes 1.5 to 1.9 ms through HTTP, delta or not: medians of 40, on a quiet machine with an uncapped disk.
Frames of 256 KiB store 0.182 of a 2 MB text, where one frame stored 0.174. A value that is stored plain has no table, so a range
of it still reads it whole.

## More drafts than the cache holds

With 70,000 open drafts, a leader's bases take over twice its cache. A miss costs one read whatever the size, and the reference disk runs
out of reads long before bytes. This is a model of one leader's 56 MiB:

| The next to go has the most | Misses, 20,000 open | 70,000 open |
|---|---|---|
| Time unused | 3.7% | 49% |
| **Time times size** | 4.2% | 29% |
| Time times size squared | 5.6% | 25% |

A delta from a signature of the base would need no read, but it can't be decoded and compared without the base. So it was not built.

Three more changes came with that. A delta is checked in place. A key whose last delta shows that a new base is due gets one with no
try. And a small value goes whole while reads are late. We measured them only together: 32 quiet cores, 128 workers, one run of 22 s each.

| | MB/s | Written | Reads a second on one disk | CPU, s/GB |
|---|---|---|---|---|
| `autosave-wide`, before | 483 | 0.075 | 2,320 | 20.4 |
| After | 491 | 0.077 | 1,690 | 19.8 |
| `autosave`, before | 487 | 0.072 | 635 | 20.7 |
| After | 522 | 0.073 | 638 | 18.1 |

We expected reads to hold back the first, and CPU the second. Neither did: the nodes used ten of the 32 cores, and both workloads
end near the same speed. A put takes 8 to 9 ms, with the disks at 2,300 to 3,300 writes a second, where the cap is 3,000.

So we changed one thing at a time, on another quiet machine, in single runs of 16 s:

| `autosave` | MB/s | Written | Put p50; p99, ms |
|---|---|---|---|
| As it is | 552 | 0.071 | 7.3; 35 |
| Uncapped disks | 621 | 0.071 | 7.3; 13 |
| 256 workers | 762 | 0.069 | 10.2; 51 |
| `autosave-wide` with 256 workers, in about 480 MiB a node | 756 | 0.073 | 10.9; 43 |
| Batches never spaced out; spaced out only nearer the cap | 546; 547 | 0.071 | 7.2; 37 to 38 |
| A new base only once deltas have cost three times as much as it | 602 | 0.066 | 7.5; 13 |

With 128 workers the limit is a put's latency, which no cap explains. The last row is not kept yet: so short a run ends before the
bases that it puts off, and steadily growing deltas would then cost about 15% more bytes.
