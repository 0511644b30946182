# The node's loop, and why there is still one

## The problem

One thread runs Raft, the log and the index for all of a node's ranges. In a cluster of three, every put passes
through every loop. With folders in memory on 32 cores, release 0.2.0's loops were 95 to 100% busy at 45,000 to 60,000
puts of 8 KiB a second, or at 21,000 autosaves. The goals were 2.5 times release 0.1.0 (about 90,000 puts), and 100,000 edits.
Both need a loop that spends about 10 µs on a put.

## The roofline

`crates/host/examples/loop_cost.rs` runs three real nodes on one thread, so that nothing is woken and no memory moves between cores.

| The loop's µs for a save | 8 KiB | Autosave, sent to any node |
|---|---|---|
| On one thread | 10 | 19 |
| In a real node, 32 quiet cores | 16 | 38 to 45 |
| In a real node, among 24 machines of four cores | | 77 |

So the code itself would just allow the goal for 8 KiB. The rest is cold memory: what another core wrote last, and on small
machines the loop's own code, between two short turns. The profile agrees. It is flat, and what stands out is whichever
function first touches an object. No stage has more than a quarter: applying 21%, admission 13%, finishing a batch 12%,
starting one 10%, forwarding 9%.

## Several loops

| Option | Verdict |
|---|---|
| A loop for each share of the ranges, with its own index and log | Measured, as more nodes on the same cores. See below |
| The same over one log | Not built. It can't beat the row above, which shares nothing. Splits, merges, scans, free space and checkpoints would all have to span loops |
| A pipeline: Raft on one thread, the store on another | Not built. Every entry would cross two more cores, and crossing is the cost. Either half is under 45% of the loop |

Release 0.2.0, 8 KiB, folders in memory, 32 cores shared with the client. One run each, on a busy host.

| Loops | Writers | Puts a second | The first loop's load |
|---|---|---|---|
| 3 | 512 | 45,000 and 50,700 | 100% |
| 6 | 512 | 52,700 | 83% |
| 9 | 512 | 49,900 | 58% |
| 3 | 2,048 | 66,300 | 99% |
| 6 | 1,024 | 66,900 | 93% |

Twice the loops gave a tenth more at most. Each loop gets smaller batches, so that its puts cost nearly twice as much, and the
connections' threads and the client take the rest of the machine. An operator who has cores and disks to spare can have
this today, as several nodes with one `host`. We kept one loop, and made it do less.

Edits showed why. With 2,048 writers, three nodes saved 43,400 a second and six 44,300. Six did half the work each, yet
each loop took 19 µs a save where three had taken 23. With the client, they used 26 of the 32 cores, and the client's own
eight threads were nearly full.

## Where an edit's time goes

Microseconds of CPU for each save on each of three nodes, by the kernel's count for each thread. Folders in memory, 512 writers, 32 cores.
One run each. The second also has another allocator, and a client of 16 threads.

| Threads | Before the changes below | After |
|---|---|---|
| Connections, with their system calls | 42 | 40 |
| The loop | 28 | 19 |
| Folds, and gets of a tail | 17 | 19 |
| Lookups, listings and a checkpoint's rows | 16 | 11 |
| Writing the log and the index | 12 | 7 |
| The client, once for the cluster | 154 | 172 |

So a save takes about 450 µs of the machine, and 100,000 a second would take 45 cores. On 32, a loop that cost nothing would
allow about 80,000. The loop runs 16,000 instructions a save in 19 µs, which is under a quarter of one a cycle. It waits for memory.

| Option | Verdict |
|---|---|
| One entry for many writes of a range | Not built. A turn has only a few writes for each range, and Raft and shipping together are an eighth of the loop |
| Jobs make the new records, and the loop installs them | Not built. The loop would still look up the key, and read the old record for its blocks. That leaves a tenth to gain, for more CPU in all |
| Followers apply late, in sorted batches | Not built. Followers serve reads, and sorting doesn't help a hash table |
| **Changed items stay decoded, in a hashed layer that snapshots share** | Kept: `storage/index/layer.rs`. The tree, and decoding and encoding its rows, were a third of the loop |
| **A tail shares its earlier patches** | Kept: `types/patches.rs`. Applying had copied it three times |
| **An entry is decoded once on a follower, and never on its leader** | Kept: `node/replicas/decoded.rs`. It was twice on a follower, and three times on the leader |
| Prefetching for a whole turn's writes | Built in `859b896`, and taken out again. It needed `unsafe`, and its gain was within the noise |
| `SCHED_BATCH` for all threads, so that a busy machine makes larger turns | No gain on seven shared cores |
| One unit of code generation, with full link-time optimization | Not kept. The loop took 20.5 µs for 23.1, and a node 101 for 107, in one run each. A build takes seven minutes on 32 cores |
| Huge pages, on top of that | Not kept. 18.9 µs, for 70 MiB |

### What each change to edits gains

Saves a second, and the loop's µs, with each pair taken in one sitting. The host was shared, and one build's runs differ by a tenth.

| Change | Before | After |
|---|---|---|
| The layer, shared patches and decoding once, under a client of eight threads. Two sittings | 34,000 (28.3) | 40,600 (23.5) |
| No second task for an edit, three allocations fewer, one acknowledgement for each sync | 39,600 and 43,600 (24.2, 22.3) | 43,700 and 47,000 (21.1, 20.3) |
| Prefetching | 43,700 and 47,000 (21.1, 20.3) | 51,300 and 47,400 (18.5, 20.5) |

The first row takes `loop_cost edits` from 27,100 instructions a save to 16,500, counted over the whole run. Prefetching is within
the spread, and with 2,048 writers one run without it was faster: 52,100 against 45,900, which was being profiled. We first kept it because
the profile shows the lookups' share fall from 15% to 11%, the prefetches included. But a share is no gain, so it is gone. The figures below were taken with it.

All of it, with the new allocator and that day's other changes, against `da768912`. They took turns under one client of 16 threads, with
512 writers, for 5 to 10 s. Cells are thousands of saves a second.

| Case | Goal | Before | After | The loop's µs | Peak MiB |
|---|---|---|---|---|---|
| Edits, in memory | 100 | 34.9, 36.2, 37.5 | **48.6, 49.5, 52.3** | 28 to 20 | 551 to 486 |
| Edits, on reference disks | 40 | 31.5, 34.1 | **36.3, 37.5** | 28 to 22 | 532 to 450 |
| 8 KiB, in memory | 90 | 53.8, 64.5, 65.9 | **68.2, 72.4, 74.1** | 14.5 to 12.8 | 316 to 305 |
| `drafts`, in memory | 45 | 38.9, 41.1, 42.0 | **41.6, 41.6, 41.9** | 22.6 to 22.6 | 423 to 345 |

Every goal is missed. The runs on disks began at 29,000 and were at about 40,000 from their sixth second. With 2,048 writers,
one run of 8 KiB went from 57,000 to over 80,000 within three seconds. `drafts` gains nothing, and its profile is as flat as ever.

A decoded record takes about 150 bytes more than its row. Keeping the last checkpoint's layer as a cache first added 60 MiB to
loads and to uniform overwrites, which never find anything there. So it is kept only if an eighth of its changes were repeats.
A snapshot now keeps its whole layer, with the changes that came after it, but no longer makes the index copy anything for an item.

## What the earlier changes gained

Each row adds to the one before. Cells are the loop's µs on one thread, in three runs on 32 quiet cores.

| Change | 8 KiB | Autosave |
|---|---|---|
| Before | 10.2, 10.3, 10.9 | 19.0, 19.4, 21.8 |
| Hash maps for what requests wait for | 8.9, 10.0, 10.8 | 18.3, 18.2, 22.0 |
| Incarnations kept in line; the latest term known without a lookup | 9.8, 10.0, 9.7 | 17.9, 18.4, 18.7 |
| An entry decoded once less | 9.7, 9.5, 10.4 | 17.8, 19.6, 18.6 |
| A save's record looked up once, not four times | 10.3, 9.8, 9.8 | 19.2, 19.9, 18.7 |
| Evicted values freed by a job | 9.6, 9.6, 10.3 | 18.9, 18.5, 21.9 |

No single row is outside the spread. The last two were aimed at memory that other cores hold, which this measure can't show. In
real nodes, taking turns:

| Build | 8 KiB, puts a second | Autosaves, MB/s |
|---|---|---|
| Before | 58,800, 59,700, 55,400 | 878, 814, 893 |
| With all five | 64,000, 64,700, 56,700 | 893, 874, 911 |
| And the loop wakes only the courier, which wakes the other threads | 62,300, 59,200, 66,400 | 958, 928, 875 |

Together that is 6 to 8%. Waking one thread a turn lowered the loop's load from 97% to 90%, and took 30 MiB more at the peak.

## Wrong guesses

- From a profile on a busy machine, we expected these changes to add up to a third. A cache miss that is taken out of one
  function mostly turns up in the next that touches the same object.
- A loop that is 100% busy need not be the limit. With few clients it takes many small turns, and fills the time with those. On
  reference disks, autosaves were held back by the 5 ms that a batch took, with the loop at 75%.
- We measured twice under a client that was itself the limit, and took a gain of a tenth for none.
- Huge pages gave 5% more autosaves, for 70 MiB a node. They stay off.
