# On saturated disks, saves can wait for seconds, and fail (open)

**Found by** `bench/run.py documents`, on the reference disks.

**How it shows.** The rate falls by up to a tenth. The median put gets quicker, 40 ms for 190, and the p99 is 2 to 3 s for 0.3. Some puts get 429. In the runs that were looked at, one node led few ranges or none.

| Build | Machine | Runs with failed saves |
|---|---|---|
| 0.6.0 | Quiet | 0 of 3 |
| 0.6.0 | Beside compilers and tests | 2 of 3 |
| Just before the count of [a lagging voter's room](restarted-node-s-room-is-spent-twice.md) | Quiet | 0 of 3 |
| With that count | Quiet | 1 of 3 |
| With that, and [the inbox as proof of a stall](stall-goes-unproven.md) | Quiet | 3 of 3 |
| With neither | Quiet | 2 of 4. One had 77 failures, on a host that was short of CPU. The other had 4, and a p99 of 0.4 s |
| With neither | Beside compilers and tests | 5 of 7 |

**Cause.** Not traced. We guess that a hand-over after a stall sets it off, and that the cluster then stays so. Both changes are undone, which has not ended it. So another change since 0.6.0 may make it likelier too.

**Test.** None but the benchmark.
