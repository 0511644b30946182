# The CPU before the loop: connections, S3, TLS, the codec and the client

## The problem

The goal was half of release 0.4.0's CPU, and [the ranked list](cpu.md) put the connections first: 66 µs of a put on four cores, and 105 on 32.
**They still take about that.** The redesign of their threads gained nothing, and the smaller changes a few percent.

Figures are µs for one operation, over three nodes with folders in memory. *Quiet* means a VM of 32 cores that ran nothing else, 512 clients, and runs of 2 s.
*Busy* means four shared cores, where a run's CPU varies by a third. There we compare with the loop's time, or the nodes', in the same run.

## The roofline

A profile of saturated puts of 8 KiB, quiet, with clients' connections on threads of their own. Shares are of the nodes' whole CPU.

| Work for clients' connections | Share | Can it go? |
|---|---|---|
| The kernel: one read, one write, and waking threads. Over loopback the write also delivers the answer, and wakes the client | 15% | Only with several requests in a packet |
| hyper | 4% | No |
| `gate`, `http`, `large`, the door and Tokio. No function reaches 1.4% | 18% | In part |

So a front end that did nothing would save under a fifth. In the same runs, the links to peers took 22 to 25%, and the loop 27%.

## A runtime for each thread: rejected

`83b63ab0` gives each thread a runtime of its own, and uses only as many as the load needs. Unlike `d590c7bb`, it leaves the links on other threads, and registers
a socket anew with the thread that it has moved to. Quiet, under 0.4.0's client. Each cell has two runs.

| | Four threads that steal, for all | A runtime each, and four for links | The same, and one for links |
|---|---|---|---|
| Puts, thousands a second | 59, 55 | 47, 53 | 54, 54 |
| Their µs | 173, 179 | 190, 177 | 165, 164 |
| Gets, thousands a second | 124, 112 | 104, 100 | 101, 100 |
| Their µs | 96, 98 | 109, 107 | 102, 100 |
| µs at 18,000 puts a second | 390, 378 | 346, 370 | 320, 323 |
| Their p99, ms | 6, 7 | 89, 76 | 73, 81 |

It saves 7% at part load, and loses rate when saturated. We did not trace the p99. It may come from the first moments of so short a run, in which the threads are added.
Two threads for links took puts of 1 MB from 2.1 to 1.8 thousand a second.

**The wrong guess:** we had put the 40 µs between four cores and 32 down to connections that move between cores. With none moving, the cost stayed. The likelier cause is
that a request's memory comes back from the loop's core anyway, and that an idle virtual core is dear to wake.

## What was kept

| Change | By itself |
|---|---|
| A body that has come whole takes no transfer, token or timer, and the state for waiting is boxed. A connection polls its rare events only once they have rung | Timed together, quiet. Connections and links took 102-105 µs for 107-108 in a put, and 74-76 for 79 in a get |
| We check the usual S3 signatures and unsigned chunks ourselves, and so spare one of the library's two passes | With the row above, one quiet run: 223 µs for 236 in a put, and 117 for 124 in a get. So 3 to 9 µs are its own |
| Reading ahead beneath TLS. rustls asks for 4 KiB at a time | Busy, at 150 KB: the kernel's part on those threads fell from 24% of the nodes' CPU to 21%. The whole moved less than the noise, and at 8 KiB not at all |
| A fold hands its expanded base to the delta that follows | Busy: an edit's codec took 40-41 µs for 43-45 |
| Long stretches are compared by `memcmp` | Not timed alone |
| The client's request drives its own connection, and the benchmark has a task for each worker | Busy: the client took 0.22 of the nodes' time for 0.29 in a put, and 0.39 for 0.48 in a get. Quiet: 86 µs for about 90, and 77 for 92 |
| `oncekv bench` has 8 threads on 32 cores, not 16 | Quiet, one run each, on different VMs: 71 µs for 86 in a put, 54 for 77 in a get, and 138 for 158 in an edit. The 8 were also kept to 16 cores |
| [Encoding before forwarding](encoding-ahead.md) | A fifth of the bytes between nodes, for the same CPU |

## S3 and TLS

The goal was three quarters of the plain rate. [Puts with TLS meet it. Their gets reach 0.67, S3's gets 0.72, and S3's puts 0.63](fifth-release-figures.md). Hashes don't forbid more: MD5 takes
3 to 4% of the nodes' CPU at 8 KiB, and SHA-256 under 2%. The loop is the limit. It takes 76 µs for such a put where a plain one takes 47, so each node's is over 90% busy.
An SDK's put leaves a receipt, and two in three are forwarded.
**A [brief key](brief-keys.md) for an SDK's first attempt was not built.** A resend must name its first attempt's time, and come within the 5 s or so for which a busy node remembers it.
An SDK's retry names no such time, and often follows a timeout of 60 s. It would have to be refused, where today it is answered. Nor is one other item large: in a profile of such puts,
no function on the loop takes 2% of the nodes' CPU, with all that it calls in libraries.

## Large values

Puts of 150 KB and of 1 MB both stop at about 2.2 GB a second. These are shares of the nodes' CPU, from one busy profile of each at `03e90f18`.

| Pass over a value | How many, on three nodes | 1 MB | 150 KB |
|---|---|---|---|
| The kernel receives it from the client | 1 | 4% | 3% |
| We copy it out of hyper's buffer | 1 | 2% | 1% |
| The kernel sends it to a follower, and receives it there | 2 and 2 | 25% | 17% |
| The kernel writes it to a folder in memory | 3 | 17% | 17% |
| Its CRC | 3 | 4% | 2% |
| The batch's hash | 3 | 5% | 5% |
| Page faults in its buffers: 76 and 16 for a put | | 4% | 3% |

So a value is copied nine times, eight of them by the kernel, and hashed six times. With no copy, hash or page fault of ours, 150 KB would cost 0.89 of what it does, and the goal was 0.67.

**The wrong guess:** one thread hashes each batch and then writes it, in 450 µs a MB, which is just that ceiling. `1ddfe0c1` hashes beside the writes. Three quiet runs of 2 s by turns, in thousands a second (median µs):

| | 1 MB | 150 KB |
|---|---|---|
| One thread | 2.16, 2.14, 2.47 (6,560) | 13.7, 13.3, 14.7 (1,140) |
| The hash beside the writes | 2.31, 2.41, 2.26 (6,930) | 14.1, 14.2, 14.7 (1,170) |
| Also up to three writers, by files | 2.20, 2.37, 2.29 (6,920) | 14.7, 12.7, 14.5 (1,130) |
| Also six threads for sockets, not four | 2.36, 2.33, 2.26 (6,920) | 15.4, 14.4, 14.7 (1,240) |

That is within the noise, for more CPU, and was not kept. **We have not found what sets this ceiling.** A batch that lies in one file still had one writer. And in one busy run two nodes led nearly all the puts, so four
TCP streams carried all the copies. At 6.5 ms each, twice Ceph's 1,900 puts would take 25 of the 32 cores for the nodes alone.

## The release profile

It stays at thin LTO. [Fat LTO](autosave-cpu.md#tried-or-worked-out-and-not-kept) triples the build's time. Thin LTO with one unit of code had not been built after 230 s on 32 cores, beside a plain build, so its speed is
not known. [A profile](cpu.md#the-build-that-a-profile-guides) gains more, but is tied to one compiler and needs a tool that Rust doesn't install by default. So `bench/guided.py` stays a command of its own.

## The codec

It takes about 150 of an autosave's 400 µs, quiet. So even with all else halved, an autosave would cost 0.7 of what it did, and the goal was 0.6.

| Part | Share of the nodes' CPU |
|---|---|
| Zstandard: expanding the base, and each result for its check | 12% |
| Zstandard: compressing deltas and new bases | 5% or more |
| Finding the delta, and comparing it | 2 to 3% |
| The kernel, mostly for waking threads | 4% |

| Option, none of them built | Why not |
|---|---|
| Keep bases expanded | At most those 12%, for over four times the bases' memory |
| Expand only the frames near new edits | Frames that small compress much worse, so more bytes are written |
| Match blocks by their hashes, with no base | Each edit costs a block more, and the result can't be decoded and compared |

## Also tried

| Trial | Outcome |
|---|---|
| Slabs of 16 pages for jemalloc's classes of 4 to 14 KiB, so that a value of 8 KiB is no slab of its own | 174 and 184 µs against 190 and 177. Within the noise |
