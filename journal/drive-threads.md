# Threads and deadlines for drives

## The problem

Reads shared 16 threads. With files of values on a hung device, 20 gets stopped all later gets from flash, and the status stayed healthy. A hard disk also has one arm, which
gets, moves and scans must share. [Drives](drives.md) has the store's side.

Figures are of `bench/drives.py`, with drives of 1.5 or 2 GiB. Those here are single runs of an unoptimised build on four cores of a busy machine. The manual has those of a quiet one.

## Faults

| Question | Chosen | Instead of |
|---|---|---|
| When has a drive hung? | One operation is 50 ticks old | "No operation has ended for 5 s": a cached `stat` ends well on a dead device. And the clock: a paused process would lose all its drives |
| How is a late write kept out? | The folder's `flock` lasts until the last thread lets go, and a new mount needs it | Counting threads, which a restart forgets |
| How is an empty mount point spared? | Files are opened through `/proc/self/fd` of the open folder | Checking the path before each write, which leaves a gap |
| Which handles stay open? | None. An open costs microseconds beside a seek | The flash's cache of handles, which has to put deleted files back |
| Is a failed read damage? | Only if the device then still gives its label | Always: a dead drive would have had each value marked, one get at a time |
| A drive that fails only writes | Each mount begins by writing the label again | Reading alone: it would return every 10 s, and never be given up |

Two things were missed at first. Files that were deleted from a drive in use went unnoticed until they were read, so the folder's time of change is now watched.
And closing the last handle of a file system that was unmounted lazily waits for its device, so another thread does that.

A thread in uninterruptible sleep keeps its whole process's files open, the flash's lock and the ports among them. Giving drives' threads a table of handles of their own would end that,
but they also run callbacks that may wake the runtime through its handle. So it stays a known limit.

## Sharing the arm

Gets have four threads, so that a real drive can reorder them. All else runs on one, a job at a time, in pieces of 1 MiB. Before each piece it waits up to 36 ms for the gets to end.

| Change | Trial | Before | After |
|---|---|---|---|
| Reserve each step with one `fallocate` | Overwrites at 75% full, by copying | 21 to 23 MB/s, with 49 to 53 seeks a second | 28 MB/s, with 28 |
| 64 MiB to read ahead, not 24, and less for each stream when they are many | `verify`: bytes read for each live byte, of which 3 are needed | 7.3, at 83 MB/s | 4.3, at 109 MB/s |
| Go on reading ahead while the drive is idle | A backup from one node | 109 MB/s | 140 MB/s |

We had expected ext4 to keep a lone writer's appends together. A trace of the arm showed runs of 1 to 4 MiB, as it filled its small holes first.

## Sharing the replicas

Beside an import, the p99 of gets among three nodes was 54 to 249 ms, and on a lone node 50 to 54. Clients ask the leader, and in a traced run one node's drives read 1.8 times what the others' did.
Its moves then had the least of the arm, and paced all puts. In one run, 59 puts got 504.

| Option | Verdict |
|---|---|
| Give gets more of the arm | They already wait for at most a MiB of a move. The queue was of other gets |
| Have each node report how busy its drives are | A report is 0.3 s old, and a queue lasts tens of ms. A peer can't tell which of its drives has a value without looking it up |
| **Ask the peers, who decline if half as many reads wait for their own drive** | Chosen. An idle drive asks nobody, and no value is read twice. The price is up to two round trips, and the value's way over the network |

These are alternating runs on a quiet machine, of that change and the commit before it. A third result of the change was lost with its output, so the third here is from a later commit.

| | Before | After |
|---|---|---|
| The p99 of gets beside an import, ms | 136, 126, 83 | 37, 35, 34 |
| That import, MB/s | 154, 130, 176 | 232, 230, 231 |

No put failed in those. Saturated drives gave 131 gets a second, where they had given 124. On four busy cores with drives of 0.75 GiB, one pair of runs showed the opposite, 65 and 119 ms.

A read that has taken 0.25 s, or up to 1 s for a scan's page, makes the same request. So beside a drive that hangs, the slowest get takes 0.28 s and not 5.1.

## A node with no drives

Under callgrind, the drives' functions take about 900 of the 408,000 instructions that three nodes spend on a put of 8 KiB (`bench/counts.py put --functions 400`, at 26952ad0).
That commit as a whole took 1.08 times the CPU of release 0.6.0 for a put (90% interval 1.03 to 1.13), and 1.03 for a get (0.95 to 1.09), by `bench/rig.py`. The counts put most of that in replication and links.

## Two misses, traced

**Autosaves beside moves** once had 0.85 of flash alone's rate, and twice its p99. We had guessed that edits read their bases back from drives, and then that the tiny flash's checkpoints cost too much.
These are single runs of 6 s on an otherwise idle VM, each on a fresh cluster.

| | Thousands a second | p99, ms | Checkpoints a second |
|---|---|---|---|
| Drives, beside moves | 16.7, 15.9 | 20, 20 | 14, 13 |
| A large flash alone, beside the same overwrites | 18.5, 13.9 | 18, 22 | Under 1 |
| The same two, at three times the size | 13.3; 9.2 | 25; 37 | 6; 0 |
| With no overwrites: drives; the tiny flash alone; the large one | 22.4; 21.8; 15.8 | 14; 15; 18 | 12; 11; 0 |
| Drives, beside moves, with a journal of 16 MiB and not 2 | 12.4 | 25 | 12 |
| With 32 MiB dead before a checkpoint, and not 5 | 16.5 | 19 | 14 |
| With both, and more room for the index | 22.5 | 15 | 6 |

Neither guess held. The drives read at most 10 MB, their functions have under 1% of the loops' samples, and the rate doesn't follow the checkpoints. Fresh clusters of one kind differ by a third, and
the rate mostly follows the batches that a second allows. Six pairs gave 0.85 to 1.46 of the rate, and at most 1.19 times the p99. So we changed nothing, and the trial can't tell 0.9 from 1.

**A lost drive's repair** is bound by the peers' seeks. Their eight arms are 85 to 100% busy, and give 140 to 150 MB/s, where a seek for each value allows about 160. The arms had looked half idle,
since the mean counted the repairing node's, which only write. The first 0.6 to 1.1 s pass before the node has seen the new label and begun a round. That is a tenth of the trial, and nothing for a real drive,
so we left it. Five runs gave 116 to 136 MB/s. Peers read two bytes for each that they lend, which costs about a tenth of the arm's time.

## What is left

- An import took 68, 87 and 98 MB/s a drive in three runs of six, and 128 to 146 in the others. In the last two slow ones the arms sought half as often again, and a node took 420 to 440 MiB, perhaps for
  a follower's catch-up. In the first they were idle half the time. That has not been traced.
- A lost drive's values are a quarter of each peer's, so its repair seeks for nearly every value. Eight peer drives then allow about 180 MB/s. Beside saves it also keeps to the budget for copies, which gave about 60.
- After an import, each step holds a few keys of every range. Reading ahead pays only while a range's part of a step is a MiB or so. On full-size drives that part is one value,
  and a scan then gets a seek for each, on all drives at once. Steps of a sweep hold neighbouring keys at any size.
