# Spending a disk's operations

## The problem

The reference disk allows 3,000 operations a second. A value in a reused hole costs one, and each batch costs three
more: its header and two syncs. With batches started as soon as the last one ended, `drafts` made one batch for every
five puts and reached 85 MB/s; values of 8 KiB reached 21.

The cap is applied in slices of 100 ms. Within a slice the disk answers at once, so batches stay small however
overloaded it is. We had guessed that a closed loop would enlarge them by itself.

## What was tried

| Option | Result | Kept |
|---|---|---|
| A fixed wait before each batch | Not built: with 32 clients it would cap a fast disk near 4,000 puts a second | no |
| Space batches up to 4 ms apart after stalls, but never for a lone writer, or when writes are long | `drafts` 95 MB/s at 2,540 operations a second | yes |
| Let batches overlap after 2 ms, when syncs are slow | Added after runs on a shared disk fell to 64 to 71 MB/s under both caps; not measured alone | yes |
| Small values fill the longest hole together; and while the disk stalls on short writes, a file must be up to 80% empty, not 20%, before it is written again | 8 KiB at 75% full: 21 to 28 MB/s. 16 KiB at 37% full: 73 MB/s | yes |
| Copy survivors to make long holes | Not built for this case. The model in the starting design gives 2.15 bytes written a byte at 75% full, so 49 MB/s at any size | no |

The measured rows are single runs on a busy machine, on disks of 1 to 2 GiB.

The last row is a real trade-off: below about 20 KB a value, on a full disk with few operations, copying would be
faster. We kept writing once, since the drives that this store is meant for have far more operations for each byte.

## Leaving short holes to grow

Can 8 KiB values do better on a full disk, and still be written once? Not by much. A death makes a new hole unless a
neighbour is free already, and each write uses up one hole. So with H holes among L live values of one size, and uniform
keys, a put costs 1 - 2H/L writes. H is at most the number of free places. With 78% of the places live, that is at least
0.44 writes a put, or at most 56 MB/s even if batches cost nothing.

The allocator fills every hole of a file before it turns to the next. We tried taking the longest first, and moving on
as soon as another file was half as empty again, but only for small values on a disk that stalls on short writes. In a
model of the holes alone, that cut the writes for each put from 0.60 to 0.49, and opened files 4.5 times as often.

It was measured with `8KiB-uniform-75` and `drafts-uniform-75`, in alternating runs of one build, for 14 to 35 s each. The
disks were 0.5 to 1 GiB, with their images in memory. Nodes and client shared four cores of a busy machine.

| Case | Filling every hole, MB/s | Leaving short ones | Put p99, ms |
|---|---|---|---|
| 8 KiB, one node | 32.1, 32.1, 33.3 | 35.0, 36.1, 35.3 | 44 to 55; 26 to 29 |
| 8 KiB, three nodes, which used up the cores | 26.6, 24.6, 25.5 | 24.9, 22.8, 28.8 | 21 to 31; 19 to 25 |
| 8 KiB, three nodes, 1,500 operations a second | 13.1, 13.4, 13.5 | 13.2, 14.1, 14.3 | 72 to 76; 56 to 65 |
| `drafts`, three nodes | 97.3, 83.0, 96.9 | 92.3, 95.9, 97.2 | 30 to 48; 44 to 46 |

Letting batches be 6 ms apart as well gave 36.2 and 36.8 on one node. The model had promised about a sixth more, and
three nodes got 4% at best, so it was **not kept**. Our reading is that batches' headers and syncs take up the operations
that are saved, since their spacing shrinks as soon as stalls do. It was [tried again](small-records.md), and kept.

## Where holes hurt scans

Sorting scattered 8 KB values on a disk that was 75% full first gave cold scans of only 61% of the disk's speed. To
make room, it punched out the 8 KB holes that it had left behind, and the file system then built the new "sorted"
files from those. That was our reading, and we did not inspect the extents. Sorting now empties and removes whole
files instead, and the same case gives 90%. It writes 1.9 times the data while it does so.

The first version of that never finished: a step that didn't fit left the end of its sorted file unused, which made
that file the next one in the way. Steps are now cut to fill the file.

That was on 1 GiB disks. On 4 GiB disks the scans stayed at 60 to 67%, and we blamed the file system again, wrongly:
`filefrag` showed most files in a few pieces. Sorting had stopped half way, at a limit on how many files one walk may
empty. The limit now starts again whenever the walk moves a value. Then all three disks read at their cap (301 MB/s
in all; one run, `bench/run.py 8KB-cold`), after sorting had written 2.1 times the data.

Values of 40 KB already reach the disk's speed unsorted, so the threshold went from 48 to 32 KiB a read.
