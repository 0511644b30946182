# One node with 100 million keys

[Sizing](../docs/internals/scale.md#100-million-keys) has the current figures. They come from [the run under a real limit](#under-a-real-limit-of-2-gib); the
sections before that are about release 0.1.0.

## The goal

At most 1 GiB of memory, still working with 2 GiB in all, and serving within 10 s of `kill -9`. Memory, restart time and
the longest step of cleanup within twice those at 10 million keys.

## Method

The example `many_keys`, as it then was, runs a cluster of one in its own process, with default settings, on ext4. 2,048
writers put 8-byte values under 15-byte keys, a hundred to a folder, with folders in no order. Then they overwrite keys at
random, and the process is killed while they do. A restart is timed up to its first answer.

The machine's 32 cores were shared with builds and simulations, at a load of 50 to 380, and the two sizes ran side by
side. So memory is reliable here, and times and rates are pessimistic and noisy. The data was loaded with a build from just
before b8618a1, overwritten at 3f4e865, and restarted with the change below.

## Results

| | 10 million | 100 million |
|---|---|---|
| On disk | 0.5 GB | 3.3 GB |
| Loading | 46,000 keys/s | 39,000 keys/s |
| Peak memory while loading | 473 MiB | 499 MiB |
| Overwrites a second, two runs of a minute | 13,900 and 21,000 | 11,400 and 15,600 |
| Peak memory, and slowest put, in those | 447 MiB, 426 ms | 446 MiB, 811 ms |
| The same with the index dropped from the page cache every 2 s, one run | 14,200/s, 414 MiB | 8,200/s, 464 MiB |
| The most page cache that the index was seen to hold then | 272 MiB | 425 MiB |
| Restart, index in the page cache | 0.3, 0.9, 3.5 s | 1.3, 3.1, 6.3 s |
| Restart, index dropped from it | 0.6, 1.9, 3.6 s | 1.5, 3.0, 4.7 s |

Memory is level, and every restart was within 10 s. Most of a restart is replay, which depends on how long before the
kill the last checkpoint was, and on the machine's load. The medians differ by 3.5 times when warm and 1.6 times when cold,
so these runs do not show restarts within twice those at 10 million.

Two parts of the goal were measured only in part. No memory limit was set: dropping the page cache stood in for it, and kept the total
under 1 GiB. And values this small live in the index, so the only cleanup is its merges, whose steps are one table of at
most 32 MiB at any size; the slowest put is all that was timed.

## What was wrong

A cold restart first took 6 to 9 s at 10 million keys, and 14 s to over 22 s at 100 million. We blamed the thousand sample
gets that the timing then included, but they took under a second. It was the replay: each entry looked up its key's old
record, one at a time, and each lookup waited for the disk. A running node warms a batch's keys while the batch is being
written, and a replay now does the same for all its keys before it begins.

The node's loop is the limit on the rate. In a profile of the overwrites at 10 million keys, merges and commits took 3%
of the CPU, and warming 34%.

## Under a real limit of 2 GiB

The goal became 10,000 uniform overwrites a second with a p99 under 50 ms, and that a cold read delays no other request.

`crates/cli/examples/many_keys.rs` loaded the keys at `0eac4ee`, inside the limit, in 39 minutes beside builds on the same cores. The figures are of `fd8cc3f`,
as `oncekv serve` in a memory control group, with the client outside it. Before each start the index was dropped from the page cache, so its pages
were charged to the group: that held 1.5 to 1.8 GiB of cache, and stood at its limit. No process was killed for memory. The client checked 2.7 million gets of random
keys, across three kills, and none was wrong. By the end, 5% of the keys had been overwritten.

| Round, and the machine's load | 1: 116 | 2: 60 | 3: 72 |
|---|---|---|---|
| Gets from 256 workers: a second, p99 in ms | 19,100, 27 | 19,300, 24 | 11,500, 48 |
| 10,000 puts a second: p50, p99, slowest | 3.6, 42, 176 | 4.0, 260, 527 | 3.9, 28, 293 |
| 10,000 of each: puts a second, p99 | 9,900, 510 | 5,800, 28,900 | 8,100, 9,600 |
| 10,000 puts of 4,000 bytes: p99 | 142 | 202 | 267 |
| Puts from 256 workers: a second, p99 | 23,300, 20 | 14,700, 65 | 14,000, 44 |
| Restart, s | 1.5 | 4.2 | 6.2 |

The first round ran beside the merge that ends a load. The same work took from 121 to 182 µs of CPU a get as the machine's other work came and went, so the rounds say as much about that as
about the node. The runs with 2,500 gets came last, at a load of 190.

### What was changed

These were found on smaller copies, under limits that left as small a share of the index in memory.

| Fault | Change | Before, and after |
|---|---|---|
| A batch's lookups ran in eight jobs, each with one read at a time | A job first tries all its keys without waiting, which starts their reads | 24,400 and 24,400; 19,100 and 22,600; 12,800 and 14,800 puts a second. That is within the noise. The drive answers quickly, and a slower one should gain more |
| A replay warmed the page cache for all its keys, and then looked each up again. By then the first blocks were gone | It keeps the records, up to 128 MiB of them | With 6 million keys in 200 MiB, restarts of 4.1 and 4.6 s became 2.0 and 2.2 |
| The last reader of a replaced table gave the janitor a second handle, and could then be the last to close the file. The loop waited while ext4 discarded its blocks | The janitor gets the only handle | In up to 15 samples of 6,600 the loop was in that wait; afterwards in none of 11,000 |

### What was left

- **Cold gets are limited by the loop**, which was 80% to 86% busy. It searches each run's filter to learn whether a key is cached, and does so again for the answer. About a
  quarter of its time is that search, and another quarter the read that does not wait: on a miss, that allocates pages, reclaims memory and submits the request.
  In about one sample of a thousand it waited for a place in the drive's queue. The cure is to send every lookup that misses the block cache to a job, and to keep
  the record that the job finds, as puts do.
- **The slow seconds of the open loops were not traced.** They may be the shared drive's, the cores', or a checkpoint's.
- **Read-ahead was a wrong guess.** With over half of the index in memory, turning it off about halved the bytes read for a miss. With a sixth, a miss read 8 to 10 KB
  anyway, and merges need it.
