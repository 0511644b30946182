# Rations of a virtual queue

**The problem.** With [a fair scheduler](scheduler.md) on each leader, an import still took the others' p99 to 2 s or more on twelve slow disks, and to 290 ms on three reference disks.
Small gets beside gets of 2 MiB had a median of 52 ms and a p99 of 292.

## Where a small save waited

Not in the leader's line. It waited behind what leaders had let through: half a second of writes from each, in the followers' sockets and inboxes, then 200 ms for the disk's batch, then the kernel's throttle.
The throttle lets a slice of 100 ms through at once, and holds every write for the rest of that slice. So no window is small enough: a writer with one write under way also spends the slice in a few milliseconds.
Only a *rate* under the cap keeps that queue empty.

So each node keeps a virtual queue, which all of its writes fill, and which drains at about the disk's speed. Followers tell their leaders its length. A party's ration is a window on that queue, where waiting costs nobody anything.

| Option | Verdict |
|---|---|
| Fair queues on the followers | [Tried](scheduler.md#neighbours): 2.5 s. Entries of one range can't pass each other, and the throttle is still shared |
| Followers grant tokens | Not built. It needs each entry's tenant on the wire, and timers and lost grants on both sides |
| **Followers tell one number** | Chosen. A lost report costs nothing, and a disk with time to spare sends none |

## Who gives way

Equal shares are not enough: the others use half of the disks, which is more than half of 96%. Nor does the size of a backlog tell an import from the others, since in one queue it only follows the rate.
What sets the import apart is that it has wanted more *for longer*. So a ration shrinks with that time.

Each row is one run of the trial on twelve nodes at 4 MiB/s, on four cores of a busy machine. The import has 256 puts open, and no key or mark.

| Step | Others' p99 | Failed | The import, a second |
|---|---|---|---|
| No rations | 2.1 s; 8.9 s in a later run | 2; 110 | 78; 63 |
| Each leader finds out by itself who is hungry | 2.9 s | 8 | 53 |
| Copies keep to a ration too, and one follower alone holds no modest party | 6.6 s | 81 | 67 |
| Reports name the hungriest party | 3.3 s | 18 | 57 |
| A ration is relative to the hungriest party's | 482 ms | 0 | 60 |
| The speed follows what the disk did in 2 s | 228 ms | 0 | 64 |
| No bytes are counted for ext4's commits, a backlog counts as lateness, and one party can't fill a window for the others | 141 ms | 0 | 61 |

The first three looked well for most of a minute, and then failed in one way. The others were held for a moment on some leader, counted as hungry, got an equal share, and never got out again.
**To hold the wrong party is worse than to hold none.** In the simulator, two tenants that both want it all get 42 to 44% and 48 to 51% of the disks.

That import gets a third of the 196 puts a second that look spare. It begins on three disks, its ranges are copied throughout, and at this speed each lone write also costs a commit of the file system.

## The disk's speed

| Guess | What happened |
|---|---|
| It rises whenever the queue is not empty, and falls 3% when the disk is late | It reached twice the cap, and later swung by 20% each way |
| Each commit of ext4 counts as 16 KiB | On a disk that has none, the speed seemed to change by 60% with the size of the batches |
| A batch is late if it takes longer than its own bytes | A disk without a cap was always late, as its batches wait for each other. Two tenants got 74% of it |
| Late ticks show saturation | After a stall the speed was tiny. Now only a backlog that moves does |

On reference disks the import first got **25 to 34%** of what was spare. Rations let writes through one by one, and so spent the cap on *operations*, which a real queue had saved by making batches large.
With batches spaced by a sixth of the virtual queue it got 84%, and the others' median rose from 4 to 11 ms.

With only a backlog as the sign, 128 writers could saturate a disk for 10 s and not show its speed. The import and the others were then first held in the same moment, and the others' p99 was 163 to 184 ms.
Now twelve late ticks in a row show it too: 56 to 98 ms in six runs, though the import's part fell from about 90% to 80%.

That also brought bulk work under rations in this trial. Its pace alone had given a p99 of 78 ms and 95% of what was spare. A ration of 5 ms gave 24 to 33 ms, but only 48 to 70%. One of 20 ms gave 44 and 50 ms, with 81 and 73%.
A bursty load at 70% had a p99 of 31 ms twice before that change, and 49 and 52 after it. That is not traced. It has one tenant, and so no rations.

With a tenant for each user and the disks saturated, rations cost nothing that shows: 103 MB/s of documents and 101 of drafts both with and without, and 73 to 75 against 74 for 8 KiB.

A party with no neighbour has no ration, so one tenant alone still gets all of the disks.

## Reads

They have the same throttle, and so a virtual queue of their own, which reads of over 512 KiB wait for. It needs no messages, and has no tenants.

## Getting out of an equal share

Beside an import, others at half of the disks were held to an equal share in 4 of 16 simulated runs, and at 60% always.

| Change | Runs that failed at 50% | At 60% |
|---|---|---|
| A forwarder looks past the heaviest party's writes, however many. The disk's speed goes by finished writes: begun ones gave up to 5.9 MB/s for a disk of 4.15 | 2 of 12 | All |
| Any party but the hungriest keeps its full ration for 4 s | 0 of 8 | 0 of 8 |

On real nodes and a busy machine, the second row then took the others' p99 to 3 and 8 s in two of three runs. They had presumably been the hungriest, after a hitch. So the party with the most in line gets no such time either.

The others had got hungry only nine ticks after the import, so their rations soon differed by a tenth. Finished writes alone gave too low a speed, and two tenants then got only 84% of the disks. So running jobs count for half.
With 4 s, one of two greedy tenants got under 35% in 4 of 16 runs, since each new leader grants that time again. With 2.5 s none did, and the 60% still got out in all of 8.

**What is left.** On twelve slow disks, before those last two changes, the others' p99 was 99 ms in one run. In three more beside two other trials on the same four cores it was 1,285, 294 and 210, and in the first of those one save got 503.
The import got 29 to 34% of what looks spare. With both changes, one of three runs on reference disks still had a p99 of 1.6 s for puts, and 23 ms for gets. So the others were held: see [habits](#habits).

Bulk work's ration went from 20 to 40 ms, to give it more. It got 61 to 71%, against 73 and 81 before. So the ration is probably not its limit. Its pace stays, as nothing else sees links and processors.

## Habits

A trace of a run with a p99 of 1.9 s showed why. The import's full ration let the virtual queues grow to 450 ms before it was first held, and by then the others were held too.
The two counted 10 and 10 ticks, then 22 and 22, and so got equal rations for 12 s. The guess had been a hitch *before* the import. None is needed.

| Option | Verdict |
|---|---|
| A longer head start | Tried above: it is unfair between two greedy tenants |
| A head start earned by being content | Not built. A tenant would then spend it on its own import |
| **Each leader remembers each party's rate while nothing waits** | Chosen. Within 1.5 times that, a party has the full ration. One that is squeezed below it is no longer hungry, so no equal share can last |

With the others safe, a party that leaves its habit can begin with 25 ms, not 150. These are single runs of `import` on four cores of a busy machine.

| | The others' p99 before the import, ms | Beside it | The import, % of what is spare |
|---|---|---|---|
| Without | 101, 77, 29 | 226, 787, 1,940 | 99, 87, 86 |
| With both changes | 60, 48, 33 | 131, 55, 47 | 89, 89, 98 |

A fourth run, beside a simulation on the same cores, gave 138. The two changes were not measured apart.

At first a tick counted as calm if nothing waited on that leader. Large puts then got a habit on the leaders where they had no line. Now a long queue at any member counts too.

## Turns for large writes

Small puts waited for 400 to 500 ms beside values of 16 MiB, which take 160. All three leaders saw the queue run out in the same moment, and each began one.
Now the leader that has waited longest goes a little sooner, and at once reports its queue to the others. In one run each, the p99 went from 495 to 271 ms, and beside 2 MiB from 181 to 64.

When a leader also waited for its *own* write in this way, a lone leader's disk idled between values, and it wrote 15 a second of 19.

The bound is one value's time on the disk, since a range's log and the disk's are both in order. Only storing such values in pieces would lower it. That was not built, as edits need them whole.

## Bulk work

Its pace and the spacing of batches worked against each other. The pace allowed 15 ms more than an empty round trip, while rations of 40 ms on three leaders spaced batches by 20. Single runs on a busy machine:

| Ration | The pace allows | A probe | % of what is spare |
|---|---|---|---|
| 40 ms | 15 ms | Each second | 33 |
| 20 | 30 | Each second | 76, 88 |
| 20 | 60 | Each second | 81 |
| 20 | 60 | Empties nothing | 93 |
| **20** | **30** | **Each 3 s** | 91 |

**That did not hold on a quiet machine.** There three runs gave 52 to 57%, against 61 to 71 before. So the cause above is at best a part, and tuning on busy cores was a mistake.
The spacing of batches changed in between too, and the two were not measured apart. The others' median is 7 ms there, and 11 beside an unmarked import that gets 80%.
So smaller batches may be spending the cap on operations. That is not traced.

## The first speed

In one seed of 16, two greedy tenants got only 88% of the disks together. The leader had taken its first speed from four ticks, in which its window was still opening: 2.97 MB/s of 4.15.
Probing took 5 s to mend that. For its first 2 s a speed is now at least 80% of what the disk did in any half second, and 24 of 24 seeds give 90 to 94%.
