# One scheduler for the writes that wait

**The problem.** On nine nodes at 60% load, 15 s of twice their capacity became an outage that lasted as long as the load did. Callers gave up after 2 s, and every queue served the oldest first,
so the disks were fully busy with saves that nobody waited for. On twelve nodes, one tenant's import took the others' p99 from 7 ms to over 2 s.

The figures below are from those two trials, on disks capped at 4 MiB/s and a busy machine, with one figure for each run. The others are from the stories in `overload.rs`.

## What is refused, and when

| Option | Verdict |
|---|---|
| Newest first, with a short timeout | Not built. Refusals come only at the timeout, and it mixes badly with fair shares |
| CoDel: once the line has stood, allow 100 ms | Not built. A closed loop of many clients always has a standing line, and would get 429 for ever |
| **Refuse on arrival what can't be done in time** | Chosen. The line's speed is measured only while it stands *and* moves, so a stall is no overload |

"In time" is three quarters of a caller's timeout, or half of what leaving callers had waited. Otherwise it is 1.5 s, and 1 s after a refusal. Both shorter times once lasted as long as the overload, which [failed saves](bugs/saturated-cluster-fails-saves.md). One value did not do: at 1.5 s a checkpoint's pause
made callers that wait 2 s leave, and at 1.2 s a stall of 1.2 s had puts refused. Counting an old line as overloaded sooner, for after a hand-over, changed nothing. Nor did measuring answers in place of beginnings.

The scheduler alone left the surge at 4 saves a second: the queue was in the client's own window, and the node never heard that a caller had left. With both mended, 267 and 271 of 295 a second succeeded during the surge,
and none failed afterwards.

At five times capacity only 206 did, though every disk was busy. So a third of the writes were for callers that had left. The node can't know a write's age, and the client sent refused ones again until their callers gave up.

| The client | Of 295 a second |
|---|---|
| Lets a quarter of its line in, whatever the node says | 206 |
| Keeps to its window once the node has refused | 194, 200. Most attempts went to stand-ins, which had no window: the client was so busy that its leaders looked dead |
| The same for stand-ins. A crowd looks at its routes twice a second, not ten times, and doesn't ask for them again | **280** |

In the simulator 3% of the refusals came late. A hand-over was blamed, wrongly. Those writes had been let in, and were then passed for ever by flows that had sent less. Now such a write is taken only into half of the line, and under 0.3% are late.

## Who goes next

Start-time fair queueing, over flows of one tenant, range and size. Finish times would put small writes first, but starve large ones in an overload.

The first version kept every key's writes in order. A put then waited behind bulk puts of its key. Only edits need the order, and puts of format 4.

## Neighbours

A fair order at the leader is not enough, since the disks' and the followers' queues are first come, first served. So bulk writes are paced: what is on its way to *all three* replicas is held to the rate times
a little more than an empty round trip. Twice the quickest batch was the first bound. It crept up, as the batches measured their own queue, and 5% of the others' puts took over 100 ms. Now one batch a second goes alone.

The trial's import is not marked, and has no access key.

| How it is told from the others | Others' p99 | The import, of 196 spare puts a second | Cost |
|---|---|---|---|
| It isn't: release 0.4.0 | 2.1 to 2.6 s | About half | |
| It isn't: the scheduler alone | 2.1 s | 78 | 2 of the others' 12,593 saves failed |
| A range has eight times the median's open writes | 0.8 and 1.1 s | 76, 79 | **A healthy, uneven load lost 40%, and its p99 went from 56 to 366 ms** |
| It isn't, but followers share their disks fairly among ranges, and quiet ranges go first on the leader | 2.5 s | 84 | |
| A range has three open writes, while quiet ranges are slow | 1.9 s | 71 | |
| **It is marked as bulk** | 0.40 s | 74 | |
| A tenant, or with no key a bucket, has more writes open for each answer than the others, while writes are slow | 0.37 and 0.49 s | 64, 58 | Two tenants that both want it all got 31 and 68% |

The wrong guess was that an import shows in its ranges. Placement splits it into sixty, each of which then writes *less* than the others' ranges do. As a tenant it writes less than the others too.
Only its backlog sets it apart.

None of the ways to tell it was kept. [Rations](rations.md) took their place. The pace of bulk work stays, since it also sees links and processors.

## A disk that stalls

A leader hands over all its ranges once both followers have an entry that its own disk has lacked for 120 ms, and [asks them](verdicts.md) how its writes ended. The p99.9 beside stalls of 1 s went from 1.2 s to 161 and 61 ms.

- With only that, it stayed at 0.9 s. Placement saw a node that led nothing, and had other ranges handed *to* it. Now it tells its peers at once that it is backlogged.
- The first long batch of a surge passed for a stall. So the wait is also four times the usual batch, or the last.
- The followers must have the entry, so disks that stall together move nothing.

**Deleted:** the forwarder's own window and wait, the queue in `admission.rs`, and the places in line that dates carried.

## Late refusals

Only 61 to 74% of a surge's refusals came within 100 ms. The front ends pass on 32 MiB at a time, so the rest waited unread, where no scheduler saw them. These are runs of `surge-2-http` on four busy cores.

| The line for memory | Refused in 100 ms |
|---|---|
| Passes everything on to the scheduler | Not built. A fixed crowd of large uploads would get 429 after it had sent its bodies |
| Once it has grown, refuses what the store's mean speed would not answer in time | 55, 74%. The store's quick refusals counted as speed |
| **Goes by the store's slowest answer too** | 92% |

A fixed crowd's line stands and a surge's grows, so only a line that has grown by a sixth is refused. It knows nothing of tenants.

The late ones of one run were then counted by the second in which they came. Each row adds one change, and has one run.

| Change | Refused in 100 ms |
|---|---|
| None | 89% |
| A flow that others pass is taken into half of the line even if its tenant is within its share. A lone tenant always was | 94.5% |
| A write that has waited 80 ms in its front end is not refused on arrival | 97.6% |

Nearly all of the rest were let in, and were given up after 1 to 2 s. A flow's true wait depends on what others send after it has come. Estimating it from the speed of virtual time was not tried.
