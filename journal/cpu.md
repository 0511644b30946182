# A request's budget, and what is still over it

## The problem

The goal was half of release 0.4.0's CPU for a put of 8 KiB, an edit and a get, and twice its rates. **It is missed by far: the CPU is about what it was.** The gains below
have paid for most of what [format 5](cost-of-format-5.md), the scheduler, batches and the feed of changes added, and no more. [The second attempt](wake-ups.md) and [the rooflines](rooflines.md) say why.

The *yardstick* is a prototype with the same threads, which only receives a value, sends it to two peers, and writes it. It has no elections, durable index, free space or limits.
It takes 46 µs for a put of 8 KiB over three nodes, where 0.4.0 takes 161. With everything on one thread, its own code takes 14 µs and ours 108.

## The counts

```sh
bench/counts.py put autosave edit get                        # under callgrind, with 32 operations at a time
bench/counts.py put autosave edit get --copies --workers 8   # the bytes copied
bench/counts.py put keyed edit get --loop                    # from the door inwards, and the same on a busy machine
bench/counts.py put --native --workers 512                   # each thread's CPU and wake-ups
```

These are for one operation, over three nodes, at `c9bba4f1`. A cell has thousands of instructions, allocations, and KB copied. Ticks, checkpoints and cleanup are left out.

| Stage | Put of 8 KiB | Autosave | Edit | Get | What the yardstick does there |
|---|---|---|---|---|---|
| `gate`, with hyper | 33, 14, 23 | 40, 18, 31 | 32, 13, 22 | 26, 12, 24 | hyper alone, in about 3 µs |
| `http` | 27, 14, 29 | 51, 24, 62 | 31, 21, 20 | 12, 11, 5 | One checksum |
| The door and the courier | 10, 4, 41 | 16, 6, 53 | 12, 5, 40 | 6, 3, 17 | A channel each way |
| Requests, on the loop | 40, 16, 101 | 78, 34, 161 | 60, 29, 130 | 22, 15, 50 | Nothing |
| Raft and applying | 79, 38, 91 | 83, 39, 96 | 61, 33, 85 | 10, 0, 2 | Counts two answers |
| Storage | 63, 24, 160 | 65, 32, 51 | 42, 21, 27 | 9, 2, 21 | One insert into a map, on each node |
| The index's files | 6, 2, 5 | 11, 3, 6 | 10, 3, 4 | 4, 1, 1 | Nothing |
| Links | 67, 23, 161 | 86, 25, 198 | 54, 12, 152 | 25, 1, 65 | Fixed frames |
| The disk's threads | 15, 25, 11 | 19, 31, 21 | 12, 20, 13 | 1, 1, 1 | One write for a batch |
| The codec | 4, 0, 1 | 662, 10, 10 | 173, 3, 33 | | The same |
| Tokio | 19, 3, 4 | 30, 8, 7 | 20, 5, 3 | 7, 1, 1 | The same, in about 3 µs |
| **All** | **364, 163, 626** | **1,140, 229, 696** | **507, 165, 528** | **122, 47, 187** | |
| System calls; looks at the clock | 24; 52 | 45; 80 | 31; 63 | 8; 28 | |
| Wake-ups, at full speed; at a third of it | 0.6; 2.8 | 1.0; 5 | 0.9 | 0.4 | |

We have not counted the yardstick's instructions. Under callgrind a batch has only a few entries, so these are nearer to the prices at part load. They move with the size of batches, and so do
depend a little on the machine: compare runs with similar numbers of operations. With 256 at a time the slowed nodes fell behind, and the counts came out up to five times too high.

## Where the time goes

A profile of saturated puts, with three nodes on four cores, at `7ad3f86d`. µs for a put:

| | All | The kernel's | The largest parts of the rest |
|---|---|---|---|
| Connections and links | 66 | 30 | `http` 14, hyper 6, decoding and allocating for links 6 |
| The loop | 52 | 6 | Applying 16, starting a batch 7, admission 6, the request's task 6, taking entries in 4 |
| Writing | 18 | 16 | |
| Lookups, checkpoints and merges | 19 | 6 | |

So the kernel alone takes more than the yardstick's 46 µs, and halving the whole needs four fifths of our own code gone. On 32 cores the connections take 105 µs, and not 66.
The instructions are the same, so we take that for memory moving between cores.

## What was kept

Shares come from that profile, and say what the removed work took. Rates are from a quiet VM with 32 cores, in three runs of 3 s that took turns with 0.4.0, under its client.

| Change | By itself |
|---|---|
| A brief key is logged as a hash, and its outcome is only appended | It took 2.5 µs of the loop, and about 20 allocations. An entry is 25 bytes shorter |
| A Bloom filter of the receipts | The looks took 22 of a keyed put's 80 µs on the loop, and 2.5 of a brief one's. Keyed puts rose from 35-37 to 42-45 thousand a second |
| A batch's blobs are hashed by the thread that writes them | The loop takes 550 µs for 1 MB, not 860. Such puts rose from 2.0 to 2.3 thousand a second. The CPU only moves |
| A get has one task and one lookup | The second lookup took 2.8 of the loop's 25 µs. On 32 cores the loop fell from 22 to 17-21 |
| A follower decodes an edit's entry once | It took 2.9 of the loop's 89 µs |
| Four threads for connections at most, not eight | Puts 211 to 199 µs, gets 118 to 106, and 5 to 8% more of each. Puts of 1 MB go back to 2.1 thousand |
| One timer for all callers; none while a keyed body arrives; one for a client's request, not three; fewer allocations in `http`; no wake-up for entries that have left | Each under 1 µs. None was timed alone |

With those of them that `d590c7bb` has, a put went from 524,000 instructions and 234 allocations to 415,000 and 181. The second run had larger batches.

| Thousands a second (µs) | 0.4.0 | `c9bba4f1`, eight threads | The same, four |
|---|---|---|---|
| Puts of 8 KiB | 50, 52, 51 (198) | 47, 50, 51 (211) | 53, 52, 54 (199) |
| The same, from the new client | | 54, 50, 49 (213) | |
| The same, at 18,000 a second | (357) | (362) | |
| With an idempotency key | 32, 33, 34 (224) | 38, 37, 39 (240) | |
| Gets | 111, 104, 107 (112) | 105, 103, 107 (118) | 117, 114, 114 (106) |
| Autosaves | 33, 35, 37 (392) | 38, 39, 41 (427) | |
| 5 GB of autosaves, after a larger load | 43, 42, 42 | 42, 37, 39; from the new client 41, 36, 37 | |
| Edits | 46, 44, 47 (235) | 42, 42, 46 (281) | |

A key still costs a quarter of the rate. Edits have lost most, and their loop takes 66 µs where it took 50. No function in their profile has grown by over 1 µs.

## The build that a profile guides

Three more runs by turns, of `d9c9a46a`. `bench/guided.py` trains on these very workloads, and on no S3 or TLS, so others may gain less.

| Thousands a second (µs) | 0.4.0 | The plain build | The guided one |
|---|---|---|---|
| Puts of 8 KiB | 59, 54, 60 (180) | 58, 58, 62 (181) | 66, 67, 71 (159) |
| Gets | 114, 111, 116 (106) | 129, 131, 130 (95) | 133, 134, 133 (84) |
| Autosaves | 40, 39, 41 (363) | 44, 45, 43 (371) | 50, 50, 48 (339) |
| Edits | 49, 50, 50 (224) | 50, 52, 51 (242) | 61, 63, 61 (207) |

## What failed

| Trial | Outcome |
|---|---|
| A loop that would sleep writes small messages to the links itself | At 18,000 puts a second, 349-352 µs against 336-350. The loop took what the sockets saved |
| Whichever thread brings an event takes the turn, while the loop is quiet. Both are in `4db7ad3d` | 325-328 µs, with 2.1 wake-ups for 2.8. Autosaves gained less. A turn that waits for a stalled disk would stop the sockets |
| Each thread for connections has its own runtime, and tasks leave one only when it is full (`d590c7bb`) | Connections took 89-95 µs for 106-115, and at part load 151-169 for 189-195. But puts fell by 7%, and those of 1 MB to 1.8 thousand. Three ordinary threads take the same CPU, and lose no rate |
| One thread for connections | The best at part load: 267-288 µs for 336-350. It can't carry a full load |
| jemalloc with one arena, a larger cache for each thread, or huge pages | None beyond the noise |
| Busy drafts' bases kept expanded | Not built. Expanding takes 21 of an autosave's 243 µs. A node with 7,000 open drafts would need 280 MB for them, and a smaller share would push out stored bases, each of which saves a read |

## Wrong guesses

- We took the new client for the cause of 18% more bytes for an autosave. For the same 5 GB, 0.4.0 and this release save the same 1.34 to 1.37 GB of blobs in as many batches, under either client.
  They write 1.59 to 1.62 GB, and 1.62 to 1.80. So format 5's longer entries are a small part at most. The rest varies from run to run, and is not traced. We suspect the zeros that prime new files.
- We expected most from sparing wake-ups, since they are a quarter of a profile at part load. Taking a quarter of them away gave 7%. Keeping the work on one core gave three times that.

## What was still over budget then, in order

| | µs of a put | What to try |
|---|---|---|
| 1. Connections move between cores | 30 to 70 | `d590c7bb`, but with the links and the courier on a thread that no client shares. There they may have waited behind hundreds of connections. Also, each put takes the budget's one lock five times |
| 2. The kernel's sends | 15, and 45 at part load | Pipelined calls gave the yardstick 8 to 20 µs. A follower could put off an acknowledgement that the leader doesn't need |
| 3. Applying misses the cache in six hash tables | 14 | Keep a blob's extent with its record until the checkpoint, in place of `ExtentChanges`. Let the look at a batch's start hand its result to the entry |
| 4. Allocating and freeing values, with page faults | 12 | Reuse the buffers that the cache of recent blobs lets go |
| 5. `http` and `gate` | 20 | A request's future is 9 KB, and is built for the largest handler. Box each handler, and gather a body that has come whole with no transfer or token |
| 6. Large types are moved about | 8 | A put of 8 KB copies 600 KB. An event is 430 bytes, and a write passes through three boxed futures of 3 to 4 KB. Box the rare variants |
| 7. The index: lookups, and a checkpoint's rows through a persistent tree | 10 | [Done](cold-index.md) |
| 8. An autosave's codec | 80 to 140, of an autosave | Expanding the base is a quarter, compressing scripts and new bases a quarter, and the search a tenth |
| 9. An idempotency key | 30 | Its receipt goes into a persistent tree on each replica, and the leader's loop takes the body's digest |
| 10. Each batch looks at each file's name, and at the witness | 10 at part load | |

Puts of 1 MB are three quarters the kernel's: receiving, sending, and the copy into a folder in memory. Hashing is 5%, in SSE2 since the library doesn't choose at run time.
The client takes 43 µs for a put of 8 KiB, of which the kernel has 15 and hyper's pool 4, and the yardstick's 19.

## With batches, changes, rations and the audit log

Release 0.4.0 against ec063200, each with its own client: three nodes on 32 cores, folders in memory, 512 workers. The runs took turns. The host kept the CPUs waiting for 78 to 406 s in each of
the first two pairs, and for under 1 s in the third, so only that one says much about rates.

| | 0.4.0 | ec063200 |
|---|---|---|
| Puts of 8 KiB for 5 s, thousands a second | 51, 49, 62 | 52, 41, 61 |
| The same with TLS and an access key | 38, 26, 59 | 38, 57, 60 |
| 25 GB of autosaves, thousands a second | 21, 20, 34 | 24, 18, 28 |
| Bytes written for each | 2,951, 3,029, 3,065 | 3,216, 3,274, 3,236 |

So autosaves write 7% more in a run five times as long too, which seemed to speak against priming as the cause. [A trace](wake-ups.md#the-bytes-of-an-autosave) has since shown that it is one.
