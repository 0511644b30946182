# A put that met a split sometimes waited for a tick

**Found by** `a_put_that_meets_a_split_waits_for_no_tick_on_a_node_with_no_replica`, once another change had shifted its schedule. It failed in about one seed of 40.

**Cause.** A node with no replica asks one member for the new half's leader, once a tick. A member that is electing holds the question until it knows. But one that had yet to apply the split answered at once, with the old route.

**Fix.** While a route has no leader, all its members are asked.
