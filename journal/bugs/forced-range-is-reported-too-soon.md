# A forced range was reported before it was durable

**Found by** the simulator, in seed 202814 of a build that had just moved [the log's mark](earlier-journal-goes-unseen.md).

**How it showed.** `recover` made an empty range, and its node lost power 38 ms later, before the checkpoint. Placement kept the route of a range that no node had, and the
next preview offered to recover that. No data was at stake.

**Cause.** Such a replica is meant to say nothing until its checkpoint. But a node's report lists every replica without a leader, and placement takes that word for keys
of which it knows nothing else.

**A wrong guess.** That the new wait for the mark had delayed it. A replica in that phase writes nothing.

**Fix.** The report leaves it out.

**Cost.** None.

**Test.** `placement_hears_of_no_forced_range_before_it_is_durable`.
