# A put that met a split waited for a tick

**Found by** a story of slow nodes, which failed now and then on a put of over 80 ms.

**Cause.** A node with no replica heard of the new range before that had a leader. It asked a member at once, which knew of none yet, and it asks only once a tick.

**Fix.** A member whose range has had no leader yet puts off its answer until there is one, for up to a tick.

**Test.** `a_put_that_meets_a_split_waits_for_no_tick_on_a_node_with_no_replica` failed from all of eight seeds without the fix.
