# The front ends' memory

A node takes thousands of connections, each of which may carry 16 MiB, and clients may be slow on purpose. The bodies
must fit in a fixed budget, and slow clients must not starve the others.

## Sharing the budget

| Option | Why not, or why |
|---|---|
| A fair semaphore of bytes | Not built. Eight stalled uploads of 16 MiB would hold all 128 MiB, and small requests would queue behind large ones |
| A least speed for every transfer | Not built. It cuts off honest clients on slow links even when memory is plentiful |
| **A body takes at most half of what is free; while someone waits, slow transfers keep half of the budget** | Chosen. It needs no timer for each request, and does nothing until memory is short. The newest are cut off, so the others finish |

## A wrong guess: counting a value once it has arrived

A get's size is not known before it is made. The first version read the value, and dropped it if there was no room,
guessing that the disk's pace would bound what was in flight. It did not, since a node starts all the reads at once. The
tests against a store in memory passed, because that store copies nothing.

Now a read says how much room it has (`Request::GetWithin`, `PageSize::room_bytes`), and a value that does not fit is not
read. The room is a share of the spare memory, 512 KiB for a get on an idle node, so most values still take one round.

One node's peak memory, with clients that ask and then never read. Three nodes, one run each. The cases ran in this order
on one cluster, and a peak never falls:

| | Counted on arrival | Set aside first |
|---|---|---|
| After loading | 183 MiB | 175 MiB |
| 500 stalled uploads of 2 MB | 335 MiB | 275 MiB |
| 500 gets of 2 MB | 846 MiB | 280 MiB |
| 300 gets of 16 MiB | 5,399 MiB | 353 MiB |
| Then 100 clients putting 16 MiB at full speed | | 466 MiB |

Another client put 150 KB and got 2 MB in turn meanwhile. Of about 3,400 such requests, two got 429.

## The allocator

`oncekv bench --load 500MB --steady 2GB` on three uncapped nodes, three runs of each in turn. The machine was overloaded,
which inflates the CPU figures, and the ranges overlap.

| | CPU-seconds a replica for each GB | Peak memory, MiB | Idle, MiB |
|---|---|---|---|
| **mimalloc** | 3.0, 3.2, 3.6 | 237 to 249 | 38 |
| mimalloc without huge pages | 3.5, 3.6, 4.4 | 214 to 240 | 20 |
| jemalloc | 3.5, 3.8, 4.0 | 165 to 176 | 20 |
| glibc | 3.8, 3.9, 4.1 | 154 to 163 | 18 |

CPU was the goal being missed, and memory was within its 512 MiB, so mimalloc stays. It costs about 80 MiB, and
`oncekv --version` takes 13 ms with its huge pages and 6 ms without.
