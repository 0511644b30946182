# The time of a batch

## The problem

On reference disks `autosave` gave 503 MB/s, where folders in memory gave 700 to 760, and neither cap seemed near. With 128
clients in a closed loop, speed is latency, and a put spent about 4 ms waiting for the log.

All figures are from 32 quiet cores, with three nodes and an independent client. Each is one run of 14 to 40 s.

## The floor

A small C program wrote a header of 16 KiB and blobs of 32 KiB, directly, to two files. Cells are medians in µs, with the disk to itself.

| One batch | Plain ext4 | The reference disk's loop device |
|---|---|---|
| One write | 67 | 107 |
| One write and a sync | 125 | 241 |
| Two writes, then two syncs | 204 | 398 |
| The same, as two durable writes (`RWF_DSYNC`) | 197 | 351 |
| Two writes and two syncs, into blocks that were **reserved but never written** | 289 | 1,039 |

The three loop devices share one drive, so in a cluster all of this takes three times as long. There a batch took 2.9 ms:

| Part | ms |
|---|---|
| Waking the disk's thread, and being seen by the node's loop | 0.3 |
| The writes | 0.5 |
| The syncs, over old blocks; over new ones, which **seven batches in ten** met | 0.7; 2.0 |
| The `stat` that shows each file still has its name | 0.02 |

New blocks make a sync commit the file system's journal. The store grows for most of a run of `autosave`, since bases die slowly.

## Options

The first five were switched on by turns, a second each, within one run.

| Option | Result | Kept |
|---|---|---|
| No syncs at all, as a bound | 30% more saves | |
| One sync for both files, which no file system promises to be enough | 14% more on capped disks, and none on uncapped ones | no |
| Let batches overlap after 0.7 or 1 ms, not 2 | 18 to 30% *fewer*: batches spend the cap on operations, and queue behind each other's flushes | no |
| Let them overlap only after 5 ms | No more saves. In whole runs with zeros, put p99 fell from 27 to 15 ms, but speed from 618 to 586 MB/s | no |
| A file's only run is a durable write | The disk's part of a batch went from 1.21 to 1.12 ms | yes |
| **Prime the log's next file with zeros** | 2.9 to 1.1 ms for that part. With the next row, 503 to between 577 and 618 MB/s | yes |
| A journal of 32 MiB, not 16 | Half the checkpoints. Written went from 0.081 to 0.076, about what it was without zeros | yes |
| Write the index in tables of 2 MiB, with rests between them | Nothing: put p99 was 15 ms against 16, in an open loop at 434 MB/s | no |
| Join fewer holes while spacing keeps operations in hand (`c72fb6e`) | `drafts` in an open loop wrote 1.20, not 1.30. But 8 KiB values gave 63 MB/s against 67, though on a disturbed host | no |
| Copy small batches' blobs into the journal, and write them to segments later | Not built. One write and one flush a batch, but those blobs are written twice for good, and not only while the store grows. It needs a new format | no |
| Put the header beside its blobs | [Built later](annexes.md) | since |

## When to prime

Zeros double what blobs write, once in a file's life. They save a commit of about 16 KiB in each batch. So a file is primed only
while a batch's blobs are less than that commit and four times its header, which is about what its records cost anyway. That holds for
`autosave`, and for a lone writer of 8 KiB values, who then writes fewer bytes than before. It doesn't hold for `drafts`, or for a load.

The log never waits for a file to be primed: when it runs short, it takes the file as it is. A file whose punched holes are filled in again
is not primed.

**Wrong guesses.** Zeros first kept exact step with the log. But a file stops counting as roomy all at once, and the next was then taken half
primed. And handing a file over without a job left a large put refused, as only the end of a job tells waiters that there is room.

## What is left

A batch costs a header, two flushes, and 1.4 writes of blobs. So 3,000 operations a second allow about 600 batches, whatever the disk's
speed, and a put waits about 2.5 ms for the log. Only a batch of one file could do much better. A run of 36 s, on a
disturbed host, ended at that cap, and gave 544 MB/s.

The files that a load leaves unused are not primed, so the first 6 s of `autosave` after it are still slow.
