# Fewer wake-ups, and why the CPU is still not halved

## The problem

[The budget](cpu.md) left a put, an edit and an autosave as dear as in 0.4.0, and twice as dear at part load as flat out. This attempt took all from the door inwards.

Times are from a quiet VM with 32 cores (AMD EPYC): three nodes, folders in memory, the plain build, and 0.4.0's client with 512 workers. µs are the nodes' CPU for
one operation. Unless a cell has several figures, it is **one run of 3 s**, beside the runs that it is compared with. Two runs of one build in one sitting differ by about 3%.

## The counts

`bench/counts.py --loop` runs three nodes on one thread, by a simulated clock, with 24 requests a turn. Counts of real processes had moved threefold with the machine's load.
These are of a build without link-time optimization, in thousands of instructions and allocations.

| | Put of 8 KiB | With an idempotency key | Edit | Get |
|---|---|---|---|---|
| Before | 303, 88 | 368 | 262 | 90, 26 |
| After, with that day's changes to the index | 283, 80 | 307, 89 | 236, 91 | 52, 21 |

Two runs of one build differed by 0.2% for puts and for edits. That was 2.3% until the index was merged beforehand.

## What was kept

| Change | By itself |
|---|---|
| A turn's reads share one call to each peer, and a leader asks only its quicker follower (`node/reads/rounds.rs`) | A get's links fell from 29,000 instructions to 8,000. Flat out, the loop takes 14.7 µs for 19.6, and the nodes 90 for 102. At part load nothing is gained: the median falls from 2.5 ms to 2.0, and so turns are smaller |
| Whoever sends up to 64 KiB writes it too, with no wake-up of the link's task (`host/shared_task.rs`) | At part load, puts 362 to 353 µs, and autosaves 707 to 653 |
| A loop that is under 40% busy runs the courier itself | A lone put: 27 wake-ups to 17, 1,553 µs to 1,208, and 915 a second to 1,077. A lone get: 580 to 460. Puts at part load: 353 to 343 |
| Small computations of a turn share a thread | Flat out, an autosave's codec takes 140 µs alone, 131 in lots of 256 KiB, and 118 in lots of 1 MB. An edit's falls from 48 to 40. We took 512 KiB |
| Receipts go into a hashed layer, and no digest is taken for anonymous ones where there are none | Together: a key costs 15% of the rate, not 25%. In 0.4.0 it costs 36% |
| A keyed put's digest is taken before the loop | No gain showed: in a later sitting a key cost 18% |
| XXH3 uses AVX2; replicas are hashed; an acknowledgement that is no news skips Raft; a message's weight is estimated; writes move in boxes | Each under 2% of a put's instructions. None was timed alone |

## Gathering requests

`limits.gather` has the loop take requests only so often. Cells are µs, and the median in ms.

| | None | 0.5 ms | 1 ms | 2 ms |
|---|---|---|---|---|
| 18,000 puts a second | 333, 2.7 | 320, 3.1 | 298, 3.7 | 252, 4.5 |
| 12,000 autosaves | 635, 3.0 | | 619, 3.7 | 561, 4.6 |
| 36,000 gets | 155, 2.1 | | 128, 2.7 | |
| Puts from 32 clients, thousands a second | 15.4 | 14.9 | 13.3 | |

A quarter of the CPU costs two thirds more latency, and a few clients lose rate and save nothing. So it is off by default. Most of these runs had all nodes take their requests at the
same instant. At 1 ms that made no difference (303 for 298), so it was taken out.

## What failed

| Trial | Outcome |
|---|---|
| No courier at all (`edd83d58`) | The same CPU. But the loop is the ceiling, and took a third more for an autosave, so their rate fell from 30,000 a second to 24,000 |
| The loop runs the courier until it is 75% busy | 341 µs for 343, with a loop that has a fifth more to do |
| One thread for all links and the courier, which hands them to the workers while it is over 85% busy (`f7a503f8`) | At part load, puts 355 to 331 µs, and autosaves 648 to 618. Flat out, puts fell from 58,000 a second to 52,000, and those of 1 MB by 5%. Autosaves rose by 8% |
| jemalloc purges in the background | Nothing |
| Huge pages, and no purging | Nothing for puts. Autosaves gain 7% of their CPU, for 40 to 80 MiB |
| Fixed frames in place of CBOR | Not built. Encoding and decoding messages is 25,000 of a put's instructions, none of them on a busy loop |
| Feeding the second follower late | Not built. At part load a disk's batches follow each other with no pause, so one stream less would leave their number as it is |

## What bounds the goals

These are bounds on this design, from the product's own threads. [The yardstick](rooflines.md) has since run on such a VM.

| Goal | Why it is missed |
|---|---|
| A put in 87 µs | It takes 172. The kernel has 58 of those, so our own code would have to go from 114 to 29 |
| A put at part load in 165 µs | The nodes take 6.2 cores at 18,000 puts a second, and 10.1 at 58,700. That is 96 µs a put, and **4.4 cores for turns and batches that follow each other with no pause**. The goal allows 3 cores in all. Only waiting lowers that much |
| Twice the puts and edits | A loop takes 14.5 µs for a put and 18 or more for an edit, which allows 69,000 and 55,000 a second |
| A key for under 10% | It adds 2.6 µs to each loop, where 1.6 are allowed. It adds only 8% of instructions, so we take the rest for cache misses |
| 4,000 puts of 1 MB a second | It takes 2,150 to 2,500, where 0.4.0 takes 2,000. The kernel spends 4.1 ms on each, mostly in copying, and we 2.2. So the nodes alone would need 25 of the 32 cores |

An edit is dearer than in 0.4.0: the loops take 55 µs for 45 in one sitting, and 66 for 48 in another. No one function accounts for that.

## The bytes of an autosave

One node's bytes for each save, in 10 s flat out with 20,000 sessions, each release under its own client. They are from a trace of its writes.

| | 0.4.0 | Now |
|---|---|---|
| Segments: blobs, with the headers beside them | 1,950 | 2,070 |
| The journal | 170 | 190 |
| **Zeros that prime new segments** | 310 | 420 |
| The index | 230 | 220 |
| All, by the node's own count, as the trace misses some | 2,820 | 2,950 |
| Saves a second | 27,000 | 39,000 |

Of the segments' rise, 105 bytes are larger blobs: the faster run saved each draft more often. The zeros follow the growth of the folder, of which both releases prime 85%.
It grew by 95 MB and by 186, nearly all of it free or dead space. For the same number of saves, [it grows no more](rooflines.md#bytes-latency-and-memory). In a run at 12,000 a second, in which neither primed anything, they wrote
3,040 and 2,930. Over 3 s at that rate with 2,000 sessions, they wrote 3,280 and 3,690. An edit writes 1,670 and 1,790.

## Wrong guesses

- We took a wake-up for a few µs. Here it costs about 50, with the cold caches that follow it: a lone put takes 1,480 µs for 31 wake-ups, and 175 flat out.
- We expected that sparing wake-ups would lower the CPU at part load as it does for a lone put. But each stage begins again as soon as it has ended. What one saves becomes more and smaller turns.
- We looked for a stage of the loop that is far over. In a profile of autosaves, applying has 14%, the request's futures 24%, taking entries in 9%, admission 7%, and starting and ending batches 6% each.
  No function of ours has over 3.2%, with all that it calls in libraries.
