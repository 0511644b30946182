# One node with 100 million keys

## The goal

At most 1 GiB of memory, still working with 2 GiB in all, and serving within 10 s of `kill -9`. Memory, restart time and
the longest step of cleanup within twice those at 10 million keys.

## Method

`crates/host/examples/many_keys.rs` runs a cluster of one in its own process, with default settings, on ext4. 2,048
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
