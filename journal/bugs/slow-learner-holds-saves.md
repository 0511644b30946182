# One slow disk holds saves, if it is a learner's

**Found by** the round's record of requests under faults.

**How it showed.** A range with three sound voters takes 40 saves a second, and moves to a node whose disk takes 1 MiB/s. For 20 to 35 s, up to two fifths of all saves take 0.4 to 0.7 s, where they took 10 ms.
`status` has named that node as slow since before. Release 0.7.0 holds no save. The manual has the wait, but also promises that one slow disk holds no saves, and that writes don't wait for a slow node.

**Cause.** `Followers::throttle_writes` (`replication/src/followers.rs`) spares a voter that `is_outpaced`, but no learner. Writes then pass in one tick of eight, all that have waited at once.
So a load that doesn't wait for answers is only delayed, and the learner never gains. That goes on until its deadline: 20 s, and five times as long as its copy took. Placement gives up no move for a slow learner.

**Fix.** No write waits for a learner whose node placement has named as slow. Its move is given up at its deadline, unless it catches up.

**Cost.** Such a move ends only once the range's writes leave that disk enough.

**Tests.** `no_write_waits_for_a_learner_on_a_slow_node`.
