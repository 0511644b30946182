# Large values beside small saves

## The problem

Every 2 s, ten files of 2 MB go into one folder, on drives of 50 MiB/s. The p99 of all small saves rose from 15 to 109 ms (`bench/trial.py bursts`).
The log admits 200 ms of the disk, its batches count in order, and [rations](rations.md) begin only once a disk is saturated.

There are two kinds of disk. One works off a queue, so a single 2 MB write holds up the next for 40 ms. A capped one takes any write at once, and stalls once a slice's bytes are spent.

## Options

| Option | Verdict |
|---|---|
| Let other ranges' records pass a large one in the log | Not built. A merge relies on the order of two ranges' records, and the large one's own range would still wait |
| Store the value as pieces under hidden keys, as a value over 16 MiB is | Not built. It changes what is stored, for good, to ease a wait |
| **Space a range's large blobs, before the scheduler** | Kept. It is all that a capped disk needs. It goes by range, so the scattered large saves of ordinary traffic don't wait for each other |
| **Have each voter write the blob ahead of its entry, in pieces of 4 ms** | Kept, for disks on which a blob takes two pieces or more. Nothing stored changes, and any step may fail: the entry's batch writes whatever is left |

Both apply only beside small saves, and not on a saturated disk. A burst that would wait for over a second is left to the scheduler.

## Runs

Six nodes, their clients and the delay between zones shared four cores of a busy machine. One run each, of 16 s. Times are the small saves' p99, in ms.

| Build | Disks | No bursts | Bursts | A burst takes, s |
|---|---|---|---|---|
| Before | Modelled, 50 MiB/s | 15 | 109 | 0.45 |
| Spacing and pieces, at first | The same | 10, 14 | 46, 113 | 0.4 to 1.0 |
| With a job's own bytes, and copies in pieces | The same | 11 | 35 | 0.5 |
| With the wait for a file too | The same | 15 | 27 | 0.6 |
| The same, with half of the files text | The same | 14 | 28 | 0.4 |
| Before | Capped at 25 MiB/s, 70% busy; three files | 15 | 42 | 0.1 to 0.7 |
| After | The same | 15 | 17 | 0.2 to 0.9 |
| After, with four files, half of them text | The same | 11 | 17 | 0.1 to 0.7 |

Gets wait for no disk, and their p99 rose from 11 to 23 in the fourth row. So much of what is left is the four cores, as 20 MB arrive at once.

## Wrong guesses

- **That a write's time could be set against all that was on its way.** Jobs that had nearly ended counted too, so the disk looked three times as fast, and pieces had 800 KB. Now only a job's own bytes count, and the quickest of eight.
- **That a blob which finds no free blocks at once can do without pieces.** A burst uses up the log's file, so that was common. It now waits 40 ms for the next.
- **That a saturated disk is one that stalls.** A disk with a queue never does, and a fixed crowd gathered behind its spaced large saves. A backlog in the last second now counts too.
- **That only saves write 2 MB at once.** A burst splits its range, the halves move, and their copies did the same. Copies, cleanup and priming now write in pieces too.

## What is left

- On the links a blob still goes whole, though on the lane of requests, and so no longer before small entries. At 1 Gbit/s, a forwarded small save may wait 16 ms behind one.
- A batch's values, and bulk work, are not written ahead.
- A burst that spreads over several ranges is spaced for each by itself.
