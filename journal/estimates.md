# The time left for a catch-up or a repair

**The problem.** `status` went by the ranges that were done, and was [up to five times off](catch-up-pace.md). A range that is behind needs only a part of its bytes,
that part grows while it waits, and ranges that follow the log all end together.

## What is left

| Option | Verdict |
|---|---|
| Placement adds up each lagging range's load | Not built. It counts every overwrite, and a new placement leader would start from nothing |
| The record of changed keys | Not built. It is dropped after a long outage, which is when the time matters |
| Each replica counts the current values that were stored since a member went down, by their stamps | On real nodes that followed the log it gave 0.2 to 0.66 of the truth. It took all entries for equal, but early ones have mostly been overwritten |
| **The same, in up to 16 stretches of the log** | Chosen |

Senders also count what they have sent for unfinished copies, since four copies at a time are much of a small catch-up.

## The pace

We tried 96 settings on 19 simulated catch-ups and repairs, of 30 to 100 s. The guess was that the recent pace would beat the mean, since a catch-up slows down. It didn't:
a stalled disk gave ten times the truth. The mean since the peak was best, times 1.4, once a fifth is done. That left 47 of 713 looks wrong by over a factor of two and 4 s.

Each range that is done takes all its writes again, where a waiting one needs only each key's last. With overwrites at 80% of the disk, the pace falls to a fifth.
The factor stands in for that. Leaders could count the overwrites instead, but the final pace would then be a small difference of two noisy rates.

**At first the goal was missed.** In `stories/estimates.rs`, 0 to 10% of the looks were wrong, against 19 to 58% or no estimate at all when going by whole ranges. Beside the changes that came with [rations](rations.md),
20 to 41% are, wherever ranges are copied: a refill now takes up to 140 s, not 90, and is far quicker at first. To weigh the latter half more gained nothing, and nor did freeing a node that is behind from
the copies' ration. So the cause is not known. Only a catch-up from the log still holds. On real nodes that gave 0.39 to 0.65 of the truth, over 26 s.

## Why the pace fell

The wrong guess was rations. A trace of the refilled node's budget showed that it had *sorted* 35 MB while it copied 32. Each row adds one change, and has four simulated runs of each story.

| Change | Refill, s | Repair, s | Wrong looks of all five stories |
|---|---|---|---|
| None | 88 to 126 | 53 to 64 | 11 to 37%, and one story mostly had no estimate |
| A disk that takes copies is never idle. Under 1 MiB a second it had been, and an idle disk sorts flat out | 60 to 74 | 120 to 136 | 0 to 50%, likewise |
| A node tells its peers that it is behind. Leaders whose disks stalled had handed it up to half of the ranges | 57 to 63 | 122 to 138 | 0 to 45%, and two had none |
| Such leaders keep the system range, so placement keeps its clock. A stand-in counts what it has, since overwrites bring it most of that | | | 0 to 98% |
| A value that doesn't come costs no budget. A fill had paid twice for each one that was overwritten while it waited | 56 to 64 | 67 to 69 | 0, but 25% where ranges split |
| The receiver counts what it has fetched, so a new leader doesn't start from nothing (six runs) | 56 to 74 | | 0, 0, 1, 4 and 6%: 23 of 892 |

The repair had been quick only because sorting's bursts made the disk's speed seem twice what it is. A new copy of the data at the disk's full speed takes 40 s.

17 of the wrong looks are the last 25 s of one refill, in which clients took nearly all of the disk. By hand, neither the last quarter's pace nor the last halving's would have shown that in time.
To drop the term for the busiest sender made placement's model fail.

Once saturated disks had stopped sorting too, it turned out that those stories' clients asked for *all* of the disks: two in five go on to another put. Sorting's stalls had been holding them back.
With no speed to spare, a catch-up of new keys took over 104 s. At 70% of the disks, a refill takes 65 to 70 s, where 1.3 times its bytes over the spare speed is 190. There 15 of 702 looks are wrong.
A node that follows the log also sorted a quarter of its time, since no batch ends during a long step. Now a backlog stops sorting too.

## On saturated disks

The stories now run at both loads. With clients that ask for all of the disks, a refill's copies fall from nearly the whole disk to a fifth of it, which is more than the factor of 1.4 allows for.

| The pace for the rest | Wrong looks of the refill, saturated | Of new keys, at 70% |
|---|---|---|
| The mean, divided by 1.4 | 55 of 325 | 0 of 143 |
| The lesser of the mean and the last third's, divided by 1.4 | 2 of 332 | 23 of 141 |
| **The lesser of the mean divided by 1.4, and the last third's** | 1 of 331 | 6 of 147 |

**The time is still missed.** The limit is 104 s. That refill takes 93 to 107, and the catch-up of new keys 127 to 133. The refilled disk is busy throughout, so only slowing the clients would help.
The new keys are some 40 MB, so the limit would need about half of the disk.

| Copies get at least, of what clients write | Refill, s | New keys, s |
|---|---|---|
| **An eighth** | 93 to 107 | 127 to 144 |
| A quarter | 93 to 108 | 125 to 131 |
| Half | 91 to 100 | Not run to its end |

Half would leave clients only two thirds of the disks, which is less than the load that a cluster is sized for. So the eighth stays, and the story is an expected failure.
