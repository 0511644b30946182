# A full node in 2 GiB

**The problem.** With 100 million keys, a fifth of the index fits in memory. Release 0.4.0 then takes 10,400 to 13,400 puts a second, or 5,000 to 6,600 beside as many gets.
The goal is 20,000, or 10,000 of each, with a p99 under 50 ms. [Sizing](../docs/internals/scale.md#100-million-keys) has the figures.

## The roofline

| For each put or get | Least | At 20,000 a second |
|---|---|---|
| Reads of the index | One, since a put must free the old value's blocks | A quarter of the 86,000 that a drive of this kind gave to 64 threads |
| The kernel's CPU for that read, in a VM | 23 µs | Half a core. On the loop, that is half of all that it has |
| Filters of all runs but the oldest, which may have half as many keys | 10 bits a key | 62 MB, of a cache of 128 MiB |
| Lists of blocks, for keys of 69 bytes | About 2 bytes a key | 200 MB. They fit only in the page cache, so a lookup decodes two blocks |
| Rows that merges rewrite | Three or four, about seven times each | Half a million rows a second |

So neither the drive nor memory forbids the goal. The loop does, if it touches the tables.

## What changed

| Change | Why |
|---|---|
| A job's records are kept until their keys change (`storage/index/recent.rs`) | A get of a cold key searched the tables three times on the loop, and once in a job. Each checkpoint also threw away what batches had looked up |
| The loop leaves the tables alone while over one lookup in nine misses the page cache | A read that "doesn't wait" is still submitted by its caller. A node whose index fits is still spared the other thread |
| A job's second try goes on from the run that missed | It went through every filter again |
| A partition that rules a key out is cached as its filter alone | By the table above. No run was long enough to show it |
| No reading ahead. Walks read a partition at a time, and after eight blocks pass the cache by | The kernel took some lookups for a stream, and a count of a range filled the cache |
| A checkpoint's rows go into one buffer, and segments' rows are encoded off the loop | Each went through a persistent tree, and a full node has about one segment's row for each put |
| Merges keep entries in their blocks | Each entry took four atomic counts, and a heap of nested iterators |
| Dead extents are freed 2,048 at a time, and a segment's account is found by hash | A checkpoint frees up to 100,000, in 123,000 files |

**Only their sum was timed on a quiet machine.** These are three runs each by turns, of the aged node. The later build also has a few changes to other parts of the loop.

| | Before | After |
|---|---|---|
| 20,000 puts of 40 KB: p99; the loop's share of a core | 26 to 41 ms; 0.76 to 0.83 | 25 to 32 ms; 0.69 to 0.71 |
| Read for each | 5.4 to 6.2 KB | 3.3 to 3.8 KB |
| 10,000 puts beside 10,000 gets: the puts' p99; gets a second | 309 to 575 ms; 5,700 to 7,100 | 40 to 50 ms; 10,000 |
| Peak memory by then | 581 to 605 MiB | 547 to 584 MiB |
| Journal and index written for each put | 0.9 to 1.2 KB | 0.8 to 1.2 KB |

## Wrong guesses

- We expected the aged node to miss 20,000 puts, as it took 7,000 to 13,000 on four cores of a busy machine. Its threads were waiting for those cores. On a quiet one, only the gets were short.
- We expected filters to be most of a lookup. In a profile, reading and checking blocks was over half, and decoding them a tenth.

## The tail

The rates were then kept, but with a p99 of 146 to 159 ms over HTTP, and of 40 to 50 ms for the aged node's mixed load. One spell wrote 1.37 bytes a byte.
We set the slowest request of each tenth of a second (`many_keys churn --timeline`) beside a log of long turns and jobs.

| Cause | How we knew | Change |
|---|---|---|
| Linux doubles a process's table of file handles on demand, and with threads each doubling waits for the other cores | Only a run's first 300 ms were slow, with no long turn or job. `strace -T` showed 25 to 75 ms in each `socket` that returned 256, 512 or 1,024. Each spell had a new client, so most of that p99 was the client's own | `serve`, `bench` and both examples grow the table as they start |
| Each second's report counted the sorted files among all | A turn of 13 to 20 ms once a second. That count took 4 ms with 70,000 files | The count is kept |
| The loop joined and checked each blob that was read | About a fifth of its profile, beside gets of 150 KB | The thread that has read it does so. A second job would cost another wake-up |
| Sorting scattered small values took up to a third of the clients' traffic | Cleanup wrote 0.13 to 0.21 bytes a byte in eight spells, with 20 million keys. The benchmark overstates the backlog, since a small value's copies are neighbours | While clients write, it keeps to the whole disk in two weeks. Cleanup then wrote at most 0.025 at full size. A backlog now lasts longer, unless writes pause |

Only their sum was timed on a quiet machine, and not by turns with the build before: over HTTP 29 to 41 ms, and for the mixed load 17 to 20.

## Still open

- **The first seconds after a start** have a p99 of 36 to 230 ms. The page cache is empty then, and no turn is long.
- Over HTTP, each run of puts had one turn of about 50 ms, some 20 s after the start. It is not traced.
- Puts of 150 KB beside a whole merge have a p99 of about 260 ms. That is 3 GB/s.
- Hot ranges are split in the first minutes, and their walks took about as much CPU as all lookups. They decode each whole record to learn its size.
