# Small records on a full disk

## The problem

Compression makes most records small, and each hole that one goes into costs a write. The reference disk gives 3,000
operations and 105 MB a second, so below 35 KB a write it is operations that run out. At 75% full, 8 KiB values got
37 MB/s and 16 KiB values 64. [Batching and holes](batching-and-holes.md) has the earlier attempts.

Two rules bound the answers. No block that holds an acknowledged value is written again. And bytes may be traded for
operations only on a disk that is short of them.

## Options

| Option | Verdict |
|---|---|
| **Pack** a batch's blobs so that they share blocks | Kept, always on |
| **Leave short holes** to grow | Kept, on a disk that has run out of operations. It had gained 4% before, as batches' syncs took up what it saved |
| **Move short live stretches**, so that the holes around them join | Kept, on such a disk, and only as far as the traffic needs |
| Bridge: write a short live stretch again in place, as part of a longer write | Not built. A drive that garbles a write at a power cut would damage an old value |
| A copying cleaner | Not built. A model gave it 2.6 bytes written a byte, so 40 MB/s |
| Allocate sectors of 512 bytes | Not built. A drive with 4 KiB sectors would rewrite a live neighbour |

**Packing end to end would have been a mistake.** A blob that straddles blocks takes a whole block more than its size
once its neighbours have died, where padding costs half of one. So a blob shares a block only if it then touches no more
than it would alone. Choosing among the next 16 blobs still removes most of the padding.

**Shared blocks have no counts.** To know at a death whether a block is free would take memory for each value, or a read of the
index. A segment's free space is instead an estimate, which the survey before its next use makes exact. Puts are promised
only surveyed holes. When space runs short, blobs that keep a mostly dead block are moved.

## What each gains

The real store on a modelled disk, in virtual time: one node, the reference caps in slices of 100 ms, 128 clients, 75% full,
the second half of a minute. The index was taken to write each change three times. Cells are MB/s (written). *Mixed* is
4 to 256 KB with a mean of 16 and Zipf keys. *Full text* is 14.7 GB of `drafts` at 0.21 of their size, in clients' bytes.

| | 8 KiB | 16 KiB | Mixed | Full text |
|---|---|---|---|---|
| None of them | 39 (1.06) | 75 (1.03) | 58 (1.15) | 116 (0.27) |
| Packing | 39 (1.06) | 75 (1.03) | 66 (1.09) | 205 (0.23) |
| Packing, and leaving short holes | 42 (1.07) | 85 (1.03) | 77 (1.07) | 208 (0.23) |
| Packing, and moving | 60 (1.48) | 81 (1.20) | 79 (1.25) | 312 (0.30) |
| Leaving and moving | 63 (1.45) | 86 (1.15) | 74 (1.36) | 122 (0.30) |
| **All three** | **63 (1.45)** | **86 (1.15)** | **86 (1.16)** | **321 (0.29)** |

- Without packing, full text nearly fills the disk, and no other answer has room to work in.
- At 16 KiB, moving adds little to leaving short holes, and costs a tenth more bytes.
- At 8 KiB the limit is now the 3,000 *reads* a second, of which the moves take about 1,200.
- Taking long and short holes by turns, and not the longest first, took mixed from 81 to 86, and full text from 308 to 322.

## Measured

Three nodes and an independent client with 128 workers shared 8 cores. The reference disks had their images in memory. Each figure is
one run of 20 to 50 s that began right after the load, on a build from while this was being tuned.

| Case | MB/s | Written | Put p99, ms |
|---|---|---|---|
| 8 KiB | 63 | 1.40 | 83 |
| 16 KiB | 77 at first; 90 once spacing was given up last, and long and short holes took turns | 1.16 | 140; 83 |
| Mixed | 85 | 1.21 | 87 |
| `drafts`; `documents` | 102; 103 | 1.03; 1.02 | 116; 301 |
| `text-drafts`, which used up the cores | 244; 262 | 0.26; 0.25 | 99; 52 |
| The same with 15 GB of text | 239 | 0.33 | 74 |
| `autosave`, which used up the cores | 321 | 0.078 | 27 |
| 8 KiB with no cap on operations, which used up the cores. Nothing was moved | 64 | **1.13** | 24 |
| 8 KiB in an open loop, before and after a cap took a second to be believed | 42 | 1.67; 1.56 | 69; 29 |
| 16 KiB in an open loop | 60 | 1.45 | 41 |
| `autosave` in an open loop | 217 | 0.090 | 41 |
| `sorting-under-load`: 111 KiB for each read | 40 | 1.26 | 12 |

With no cap on operations the goal was 1.10. Batches stay small while the disk keeps up, and their headers are our guess for
most of the rest: the modelled disk, which runs out of bytes, gives 1.07.

An open loop moves more than a closed one. It has bytes to spare, and keeps a fifth of the operations in reserve.

## Knowing that operations are short

A stall on short writes proves nothing: a disk with no cap on operations stalls on 8 KiB writes too, once its bytes are spent.
So each limit is the most that the disk has kept up, and operations count as capped only if it stalls for a second with
bytes to spare.

| Wrong guess | What happened |
|---|---|
| One level could drive everything, rising with each stall | Moves take seconds to show, as their blocks wait for a checkpoint. When the last fresh file was used up, an open loop at 70% had a p99 of 640 ms. Now the traffic and the cap give a wanted length of hole, and segments are prepared before they are needed: 9 ms (both modelled) |
| Roominess could follow that level | On real disks the level swung, and took the log to segments with 6 KB holes while 3 GB lay unused. It now holds for as long as the cap is remembered |
| A limit is the most seen in half a second | Bursts overstated it by a fifth, and `drafts` then moved values for nothing |
| A batch's time shows the disk's | It included the wait for the node's loop. A node in memory, on a busy machine, wrote 1.17 and not 1.06. The disk's threads now time the writes |
| Three stalls in four ticks prove a cap | On cores that were all in use, a disk with no cap wrote 1.34 |

## Deltas stay in line

Blobs of up to 1 KiB go into the journal and the index. With that limit at 256 bytes, so that most deltas were packed,
`autosave` wrote 0.057 and not 0.078, at the same speed. It was not changed: every small value would pay a read of the disk
for each get, and a lone one a block and a second sync.

## Sorting under traffic

Sorting takes what clients leave of 70% of the disk, and stands back while the disk stalls. What it must not do is sort
keys that will soon be scattered again. Any fixed age fails for some rate of overwrites. But under steady overwrites the youngest
sixteenth of some neighbouring keys is under a tenth as old as their median, whatever the rate. So keys count as cold when that
ratio is over a third, and the youngest sixteenth is 10 s old.

On a disk that is 75% full, the log at first took each file that sorting had emptied to make way: 2.2 GB were
moved, and scans still got 16 KiB a read. The log now makes do with holes meanwhile: 80 to 125 KiB, for 2.7 GB (modelled).
A move keeps the old copy for open scans, so cleanup stops once those hold an eighth of the free space.
