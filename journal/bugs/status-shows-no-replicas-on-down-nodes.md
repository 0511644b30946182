# After a power cut, `status` showed no replicas on nodes that had some

**Found by** the round's opening check of the operator's tools. With those nodes erased, as the manual allowed, 8 of 20 keys were lost.

**Cause.** Routes don't outlive a restart, so the census knew only the ranges of the nodes that were up. Their routes may also be old, which gave the same answer with no gap in the keys.

**Fix.** Each range that doesn't serve counts as a possible replica of every node that is down. The table says `unknown`. The JSON keeps a number, and never 0: programs written for 0.7.0 would take a null or a missing field for none, or fail on it.

**Cost.** While any range is unavailable, a drained node that is down is not shown as empty either.

**Test.** `a_node_that_is_down_may_have_any_range_that_does_not_serve`.
