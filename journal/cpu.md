# CPU for each byte

## The problem

The goal is 1 CPU-second a GB for each replica on `documents`, with no caps. The first working commit took 3.0.

## What was tried

Three nodes on one virtual machine, over loopback, with the independent replay tool. Rows marked *busy* were measured
while other work shared the machine, and are good to about 10%. Figures are CPU-seconds a GB for each replica.

| Change | Before | After | Kept |
|---|---|---|---|
| Values arrive in page-aligned memory and go to the device uncopied; a follower that forwarded a value doesn't get it back (*busy*, different runs) | 3.0 | about 2.6 | yes |
| Request threads 4, 2, 1 | 2.77 | 2.08, 1.83 | 2: one would stall everything on a cold index lookup |
| One thread submits a job's I/O with Linux AIO, in place of a thread for each write (*busy*) | 2.6 | 2.2 to 2.3 | yes |
| Value cache of 4 MiB, in the hope that buffers stay in the CPU's cache (*busy*) | 2.6 | 3.1 | no |
| The allocator never gives pages back (*busy*) | 2.6 | 2.9 | no |
| No huge pages in the allocator (*busy*) | 2.6 | 3.4 | no |
| Batches at least 1.5 ms apart, unless large or from a lone writer (*busy*, on four cores, with `bench/run.py`; alternating runs, whose spread hides any gain) | 2.9, 2.4, 2.0 | 2.4, 2.1, 2.2 | no |

[The figures of 0.2.0](second-release-figures.md#no-caps) have a later one.

## The wrong guess

We expected copies to dominate, as a value is copied about seven times between the client's socket and three disks.
They are about 12% of the profile, and checksums 2 to 4%. The largest item was waking threads: 22 to 33% in
`finish_task_switch` and the unlocks around it, which on a virtual machine include the cost of interrupting another
core. Disk threads took 32% before AIO, and 8% after.

## What is left

The kernel's TCP path is about 30%. User code is about 40%, and flat: the allocator is 6%, and no function of ours
reaches 0.5%. By callers, half of the user time is the node's loop, and its largest parts are applying entries (11% of user
time) and choosing blocks (5%). A put is six messages and about seven system calls on each node. Getting to the goal would take fewer,
larger messages, which costs latency, or one thread that owns the sockets, the node and the disk's completions.

## CPU for each put

With folders in memory, release 0.1.0 stopped at about 35,000 puts a second whatever their size. Its loop was a task among the
sockets' tasks, and looked up every replaced record itself. The goals were 2.5 times that for 8 KiB, and twice for `drafts`.

One loop at 17 µs a put allows 59,000 a second, so 2.5 times needs 11 µs. Each row adds to the one before: three nodes and the
client on 8 cores, 8 KiB values, one run each.

| Change | Puts a second | The loop's µs a put |
|---|---|---|
| Release 0.1.0 | 26,700 | |
| The loop on its own thread, which hands on its effects in one batch a turn | 30,400 | 20.7 |
| Short keys in line; a batch's old records looked up on other threads; fewer copies | 32,400 | 17 |

On 32 cores, taking turns with the release, at `98b860e`:

| Case | Release | Then |
|---|---|---|
| 8 KiB, puts a second | 26,900, 35,000, 34,500 | 56,000, 56,400, 59,300 |
| `drafts`, puts a second | 25,000, 21,300, 22,100 | 41,300, 41,100, 39,200 |
| `documents` on an uncapped disk, 32 clients: MB/s | 538, 445, 501 | 523, 508, 475 |
| Its CPU-seconds a GB | 2.05, 2.23, 2.13 | **2.51, 2.61, 2.70** |

Both goals are missed, and large values pay for the gain: each put now crosses one more pair of threads. The loop is 91% busy,
and its profile is flat: copies 20%, the allocator 11%, the index's in-memory tree 10%, decoding 4%.

| Tried without gain | Result |
|---|---|
| jemalloc for mimalloc, as 16% of the loop was cache misses in the allocator | 53,000 to 58,000 and 38,000 to 39,000 puts a second; `documents` fell to 375 MB/s |
| One, two or three connection threads on machines of four cores | 12,200, 12,700 and 8,100 puts a second, the last while its host was taking the cores away. One thread was 75% busy, so the least is two |

[A later entry](loop.md) measures what several loops would give.
