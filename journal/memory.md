# Where a node's memory went

## The problem

A node is to stay within 512 MiB. It reached 588 with 512 editors, 501 for `autosave-wide`, and up to 720 under thousands of writers.
We expected the limits to be at fault, as each is sized alone. So we counted what was allocated, and sampled who had allocated it.

## Half of it was free

With 512 editors and folders in memory, a node had 200 to 250 MiB allocated, and 470 resident. mimalloc keeps pages for each thread and
size, of up to 512 KiB. Values have every size and any lifetime, so few of those pages ever empty.

| Allocated, in MiB, at the peak | 512 editors | A first load by 4,000 writers |
|---|---|---|
| Bases, and recent values | 88 | 99 |
| The index: cached blocks, changes, and the table being written | 108 | 34 |
| Clients' bodies | Under 1 | 35 |
| Connections: hyper's buffers, and each request's future | 15 | 150 |
| Spare buffers for the disk | 20 | 17 |
| In all | 265 | 390 |

These are single runs of 8 s of edits from 512 clients, after a load of 1.5 GB, on 32 cores that did nothing else. The first four
shared a machine, and the last three another.

| Allocator | Peak, MiB | CPU, µs a save |
|---|---|---|
| mimalloc | 482 | 347 |
| The same with huge pages | 565 | 326 |
| jemalloc with four arenas | 369 | 340 |
| The same with two, and huge pages | 355 | 333 |
| On a later and faster commit: jemalloc with four arenas | 428 | 282 |
| **The same, giving pages back after 1 s, not 10** | 385 | 292 |
| The same as the first, with huge pages | 433 | 288 |

On a busy machine, mimalloc with a purge after 10 ms took 410 for 480, and tcmalloc 340 where jemalloc took 325. jemalloc costs the build `make`.
An [earlier trial](cpu.md) had found it a quarter slower for `documents`. Here it gave 306 MB/s against 324 on a busy machine, in one run each, with 141 MiB against 189.

## Connections

A request that waits took about 42 KB that no budget counts, most of it hyper's read buffer. Now only the 512 connections that keep their buffers let that grow for a body
of under 256 KiB. With 4,000 writers those buffers had taken 90 MiB.

Fewer than 4,096 requests at once would save more, but that many slow uploads would then shut out all others.

## The sum

| Option | Verdict |
|---|---|
| Limits that add up to 512 MiB | Not built. By our count they add up to about 700, so each would be a third smaller, though they are seldom reached together |
| One ledger for all who allocate | Not built. It would miss the allocator's waste and the libraries' buffers, which were the largest items |
| **The bases get what the rest leaves of 440 MiB, by the kernel's count** | Kept. They are the one large item that can go at once, and the one that is worth more when memory is spare |

With that, the largest node reached 486 MiB in the cases of [Performance](../docs/internals/benchmarks.md), and 436 on 24 machines.

That is not a proof. The bases can give 96 MiB, and a crowd that fills every other limit at once would take more. [A later fix](bugs/mixed-crowd-memory.md) makes the allocator, bodies and idle scans give way too.
