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

`docs/performance.md` has the current figure.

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
