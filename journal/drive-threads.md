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

## What is left

- Beside an import, the p99 of gets among three nodes was 54, 152 and 249 ms in three runs on a quiet machine. In a traced run one node's drives read 1.8 times what the others' did.
  Its moves then have the least of the arm, and pace all puts. In one run on a busy machine, 59 puts got 504 and were tried again. That was not traced. Reads should follow how busy drives are.
- An earlier build's import once took 95 MB/s a drive, and 471 MiB. Its arms sought nearly twice as often, perhaps for a follower's catch-up.
- A lost drive's values are a quarter of each peer's, so its repair seeks for nearly every value. Eight peer drives then allow about 180 MB/s. Beside saves it also keeps to the budget for copies, which gave about 60.
- After an import, each step holds a few keys of every range. Reading ahead pays only while a range's part of a step is a MiB or so. On full-size drives that part is one value,
  and a scan then gets a seek for each, on all drives at once. Steps of a sweep hold neighbouring keys at any size.
