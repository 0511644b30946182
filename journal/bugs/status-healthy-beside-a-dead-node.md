# `status` said `HEALTHY` beside a dead node with replicas

**Found by** a record under faults (seed 372779), and traced by the round's opening records of requests. It lasted about 50 ms at the end of a repair, and no data was at risk.

**Cause.** Once its stand-in had the values, the dead member stayed in the range until the next order. The verdict left it out, and the node's row counted it.

**Fix.** The verdict follows from the status itself, as the worst of a list of reasons. One is a node that is down and has replicas. The command reads the same list, and no longer guesses.

**Test.** `a_dead_node_that_a_range_still_names_is_not_healthy_though_three_others_have_it`.
