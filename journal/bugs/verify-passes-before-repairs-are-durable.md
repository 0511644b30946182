# `verify` passed before its repairs were durable

**Found by** a later check of the operator's tools. Release 0.3.0 has it too.

**How it showed.** Values on a node were damaged, and `verify` was repeated until it passed. After a kill of that node, `inspect` said `DAMAGED`
about one time in three, and the node had to fetch the values again.

**The cause.** A repair is in no journal, so only a checkpoint makes it durable. `verify` takes one on each node, with its first range. A repair
that came after that was read as good by a later range's check.

**The fix.** A check ends only once a checkpoint covers every repair that the node had made when it read its last value.

**What was rejected.** A checkpoint for each check, which would be thousands on a large node; and a second checkup at the end, which reads the whole index again.

**The cost.** A check waits for a checkpoint if values have been repaired or fetched since the last one that a check asked for.

**Test.** The story `a_repair_that_verify_has_passed_outlasts_a_crash`.
