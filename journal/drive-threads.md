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

## What is left

- Autosaves beside moves had 0.97 and 1.05 times the rate of flash alone while clients sent them whole. One quiet run with edits gave 0.85, and twice the p99. We guessed that a hurry moves the blobs
  of open drafts, which edits then read back. But on a busy machine the drives read the same 26 MB with edits and without, and the rates were 0.90 and 1.13. So it is not traced, and may be noise.
- The repair of a lost drive gave 112 to 121 MB/s, where it had given 129 and 132. That is under a second of nine, with the arms half idle. No control ran beside it.
- An earlier build's import once took 95 MB/s a drive, and 471 MiB. Its arms sought nearly twice as often, perhaps for a follower's catch-up.
- A lost drive's values are a quarter of each peer's, so its repair seeks for nearly every value. Eight peer drives then allow about 180 MB/s. Beside saves it also keeps to the budget for copies, which gave about 60.
- After an import, each step holds a few keys of every range. Reading ahead pays only while a range's part of a step is a MiB or so. On full-size drives that part is one value,
  and a scan then gets a seek for each, on all drives at once. Steps of a sweep hold neighbouring keys at any size.
