# What an autosave's CPU goes on

## The problem

An autosave of 40 KB costs 500 to 700 µs of CPU over its three replicas, and a replicator with no logic 60. Random `documents` cost
2.1 to 2.9 CPU-seconds a GB for each replica, and the goal is 1. **Neither came near its goal.** This is why.

## The roofline

These are three nodes in memory on 32 cores, with 128 clients that send to any node, at 20,600 saves a second and 703 µs each. The
shares are from one `perf` profile. The least is our estimate for the same design.

| Work for one save | Least, µs | Measured, µs |
|---|---|---|
| Copies of the body: from the socket, out of hyper, and two times in three to the leader | 15 | 37 |
| Its checksums | 3 | 8 |
| Expanding the base | 35 | 48 |
| Finding the delta, and comparing what it gives | 6 | 15 |
| Compressing the delta, or now and then a new base | 25 | 27 or more |
| Waking threads, at 4.8 switches a save | 10 | 130 |
| The rest: TCP, HTTP, Raft, the index and the log. No function reaches 1.3% | 90 | 440 |

So no one item is most of it. The work on bytes is a fifth, and near its least. Waking is another fifth, and the rest is short steps that
each begin with cold caches. The same build took 1,010 to 1,070 µs at 6,400 saves a second, with 11 switches for each, and 320 on six
saturated cores, with 3. A put of `documents` from 32 clients makes 9 to 14 switches, and the loop alone takes 0.6 s a GB.
Getting near the floor needs one thread that owns a range's sockets, logic and completions, which is another design.

## What was kept

| Change | What it gains by itself |
|---|---|
| The delta finder keeps a tag beside each slot, and compares by blocks and words | The search was a sixth of an autosave's coding, and is now 2% of its CPU. Deltas keep their size |
| A pool wakes the thread that fell asleep last | We have no figure for this by itself. Taking turns brought each task to cold caches |
| [jemalloc](memory.md) | The same CPU, in 110 MiB less |
| `oncekv bench` takes half of the cores, not eight, and begins operations on its workers | It costs 155 to 180 µs an edit, so eight threads could make at most about 47,000 a second. It costs 72 µs for 8 KiB, and was not the limit there |

## Tried, or worked out, and not kept

| Option | Outcome |
|---|---|
| An idle loop does a lone computation itself | 912 and 932 µs against 1,069 and 1,011, at 6,400 saves a second. But those two runs also had twice the latency, and so larger batches. A run with equal latency, and up to three computations, gave 985. At full load the loop is the limit, and edits fell from 46,700 to 38,100 a second in one run |
| Two to four threads for connections, not eight | `documents`: 2.3, 2.5, 3.1 and 2.9 s a GB with one, two, four and eight. Autosaves: no difference beyond the noise. Edits and 8 KiB need over two |
| Fat LTO with one unit of code | The release build takes 411 s, not 123, on 32 cores. [One run](loop.md) had saved a tenth of the loop's time. Three runs by turns showed no gain, but their host was so busy that one build gave 79 to 546 MB/s |
| Huge pages | No gain with jemalloc: 288 µs an edit against 282 |
| Bases cached as LZ4, or plain | Not built. It would save at most 5%, and take 1.6 or 5 times the cache |
| A delta from hashes of the base's blocks | Not built. No base need be expanded or read, but each edit costs a block, which about doubles a delta, and it can't be decoded and compared |
| Resuming the search near the last piece, with no table | Not built. In text that repeats itself it can follow a wrong alignment for good, and the whole search is now 2% |
| Zstandard with matches of at least 7 bytes | 2 to 3% more bytes, and no gain in time that the noise didn't hide |

## The wrong guess

We expected the delta finder and the passes over the body to be the large items. They were 4% and 6%.
