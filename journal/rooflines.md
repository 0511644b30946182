# What bounds the CPU goals: the machine, or our code

## The problem

[Two](cpu.md) [attempts](wake-ups.md) left the goal of half of release 0.4.0's CPU far off, and an edit dearer than before. Their bounds came from the product itself, and so could not say whose fault that was.

Figures are from a quiet VM with 32 cores (AMD EPYC): three nodes, folders in memory, the plain build, and 0.4.0's client with 512 workers and 2,000 drafts. µs are the three nodes' CPU for
one operation. Runs took 2 s, by turns. Those of one build differ by up to a fifth, so a few percent prove nothing.

## The yardstick

It has the same kinds of threads, and only receives a value over HTTP, encodes it with our codec, sends it to two peers and writes it. Here it ran on such a VM for the first time, in three runs of 1 s,
with eight cores for each node and its own client.

| | Goal | The product | The yardstick | Its kernel's part | The cause |
|---|---|---|---|---|---|
| A put of 8 KiB, µs | 90 | 174 | 55, 56, 64 | 67% | **Our code** |
| Thousands a second | 115 | 56 | 130, 152, 153 | | **Our code**: the loop |
| An autosave, µs | 220 | 353 | 200, 207, 208 | 24% | **Our code**, though the codec and the kernel leave it only 13 µs |
| Thousands a second | 71 | 45 | 90, 91, 93 | | **Our code**: the loop |
| A put of 150 KB, µs | 810 | [1,220](fifth-release-figures.md) | 640, 648, 694 | 74% | **Our code** |
| A put at 18,000 a second, µs | 165 | 333 | 253, 253, 259 | 77% | **These threads on this machine** |
| An autosave at 12,000 a second, µs | 285 | 636 | 464, 466, 472 | 57% | The same |
| Puts of 1 MB a second | 3,800 | [2,150 to 2,500](wake-ups.md) | 1,360, at 5,500 µs | 67% | **Not shown** |

- The yardstick never waits for company, and answers in 0.6 ms at part load. So those two rows bound a design that hands each request from thread to thread at once. They don't bound one that [gathers](wake-ups.md#gathering-requests), or has fewer threads.
- At 54,000 puts a second, where the product is saturated, the yardstick takes 121 µs. So more than half of the gap flat out comes with its higher rate, which shares each wake-up among more puts.
- Its figure for 1 MB is of one run. In the other two a batch outgrew its buffer. It copies and writes each batch on one thread, so its rate is no bound. At its CPU, the goal would take 23 of the 32 cores with the client.
- It has no edits, gets or idempotency keys. Those goals have no measured bound, and we know of nothing but our code that forbids them.

## Why an edit had become dearer

The loops' µs for an edit, from one profile of each build. We did not bisect, since nearly every stage had grown.

| Stage | 0.4.0 | Before this attempt |
|---|---|---|
| The request's task | 6.7 | 13.0 |
| Applying | 9.6 | 14.6 |
| Admitting and proposing | 2.9 | 5.5 |
| Taking entries in | 5.8 | 7.8 |
| Starting batches | 4.2 | 4.4 |
| All | 48 | 67 |

Copying took 7.9 of those, and had taken 5.4. A command had grown to 520 bytes, and was moved through ten futures, queues and results. Code that had not changed was slower too, such as a lookup in the index's layer
by a third. We take that for cache misses, but the VM has no counters to show them.

| Change | What it removed |
|---|---|
| A command is built once, in the box in which it applies. An edit borrows its key's item | Most of those moves, two growing vectors, and a clone of the item with its tail |
| A layer of the index frees the records that it has replaced, while it has no snapshot | They had all stayed until the checkpoint, so each write took fresh memory |
| A batch's warm lookups get a thread from 16 keys on, not 4 | At 18,000 puts a second, the index's threads took 26 µs where 0.4.0's took 19. Now they take 15 for 22, and the loop does the rest |
| Trimmed entries are freed off the loop | 0.7 µs of the loop |
| A header gets its checksum once; a forwarded write's task no longer has room for a scan; open requests have one map | Each under 1 µs |

They were timed only together, just before `35b34855`.

| µs | 0.4.0 | Now | The loops' part |
|---|---|---|---|
| An edit | 201, 226, 227 | 214, 223, 231 | 48; 54 |
| Thousands a second | 41, 45, 54 | 48, 52, 54 | |
| Their peak MiB | 300, 323, 334 | 249, 256, 260 | |
| A put | 172, 181, 206 | 156, 174, 185 | 43; 44 |
| Thousands a second | 49, 57, 57 | 52, 56, 62 | |
| An autosave, over 7 GB | 360, 366, 369 | 350, 353, 358 | 57; 63 |
| Thousands a second | 41, 42, 42 | 44, 45, 46 | |
| Their peak MiB | 384, 429, 436 | 333, 335, 340 | |
| A put at 18,000 a second | 321, 329, 339 | 327, 333, 343 | 89; 99 |
| An autosave at 12,000 a second | 567, 569, 583 | **623, 636, 645** | 117; 148 |

So an edit is level again, though its loop is still an eighth dearer. **An autosave at part load costs 1.12 of what it did.** A batch has four entries then, so all that a turn or a batch has gained counts in full.

## Bytes, latency and memory

Autosaves had seemed to write 5 to 13% more, and on reference disks to have twice the p99 in a tenth more memory. Most of those runs lasted equally long, and the new build did up to half as much again in them.

| For the same work | 0.4.0 | Now |
|---|---|---|
| 7 GB flat out: bytes for each operation | 2,662, 2,675, 2,764 | 2,695, 2,697, 2,712 |
| The folder's growth, MB | 149, 184, 185 | 150, 163, 191 |
| 2 s at 12,000 a second: bytes | 2,793, 2,807, 2,978 | 3,018, 3,061, 3,107 |
| Reference disks, 8 s at 16,000 a second: bytes for each save | 4,477, 3,942 | 4,607, 4,095 |
| Their p99, ms | 57, 40 | 51, 30 |
| Their peak MiB | 389, 397 | 393, 400 |

The folder does not grow more, and the p99 and the memory had come with the higher rate. **Bytes are still up by 1 to 4%**, and by 9% in the shortest runs, which had two checkpoints for 0.4.0's one.
Format 5's entries and rows are longer. We did not repeat [the run of 25 GB](cpu.md) under each release's own client, which gave 7%.

## What failed

jemalloc's settings, with the medians of three runs. Cells are µs, and peak MiB. The last three rows are of the later build.

| | A put | An edit |
|---|---|---|
| As it is: four arenas, and free pages go back after 1 s | 186, 203 | 246, 283 |
| After 10 s | 176, 241 | 240, 304 |
| A thread of its own gives them back | 180, 213 | 247, 281 |
| Huge pages | 196, 221 | 237, 303 |
| Huge pages, and 10 s | 173, 251 | 234, 328 |
| The same with one arena | 181, 218 | 226, 293 |
| As it is | 174, 196 | 223, 256 |
| One arena, and 4 s | 173, 198 | 216, 248 |
| Each thread caches 256 blocks of each size from 257 bytes to 4 KiB | 176, 211 | 225, 299 |

None gains more than the noise without taking more memory. One first run, with huge pages and no page ever given back, had promised a sixth.

`a1f0d5d6` has two trials for part load. Entries wake the loop only when a batch could begin, and batches of several writers begin at least 0.7 ms apart. **Neither was timed on a quiet machine**, so neither is in.
The second shifted the timing of the stories, and six failed. One was [a real loss](bugs/moved-value-on-a-former-member.md), and one a first point that was refused at once. Four, about latencies, an estimate and
an unknown outcome, were not traced then: see [what became of them](caveats.md).

## What to try next

| | Why |
|---|---|
| Those two trials | At 12,000 autosaves a second, each node begins 3,000 batches. Each costs a wake-up for its write, one for its end, and two acknowledgements |
| Look up a turn's records together, before applying them | Misses in the layer and the extents' tables take about 6 of a put's 46 µs on the loops, one after another |
| Decode entries on the links' threads, and encode headers on the writing one | 2.3 µs of a put's loop, and 4.7 of an edit's |
