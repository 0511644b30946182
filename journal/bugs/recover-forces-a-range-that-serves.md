# `recover` forced a range that had begun to serve

**Found by** the round's opening check of the operator's tools.

**How it showed.** Six nodes lost power, and two disks died. Every range waited, so the preview listed them all. Forcing the first ended the others' wait, and the
second was forced while its other two replicas took puts. Those nodes found two histories and were written off, and the puts were gone.

**Cause.** The plan took a range that only waited for one that was lost. And a node looked only at its own replica, and only before it listed the survivors' keys.

**Fix.** Two rules.

- After its wait, `recover` vouches for the lost nodes, and forces only the ranges that still don't serve. Its operator has stated all that a vouch needs. To predict which
  ranges a vouch would free would have repeated the rules of `replication/trust.rs`, and to leave them out with no vouch would have left their keys unavailable.
- Each survivor stops its replica before the range is founded anew (`node/recovery/stops.rs`), and the step fails if one has a later log than a complete kept copy.

A stop for good was the first idea. But a step can fail after some replicas have stopped, and those would then have been lost to a sound range. So a stopped replica asks the
forcing node each second whether it has given up. A lease would have ended the stop while that node was down with the new range on its disk.

**Cost.** Up to 8 s more where a range with a majority stays stuck (replicas that began empty don't count, or each try waited in vain), and a checkpoint on each other member. Stopping the others needs format 8.

**Tests.** `a_range_that_only_waits_for_a_lost_node_is_not_forced` and `a_range_acknowledges_no_put_while_it_is_being_forced_and_goes_on_if_that_fails`.
