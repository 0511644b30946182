# A second `recover` could begin the same era as the first

**Found by** the second check of the operator's tools, as a lead from reading. A story then showed it.

**How it showed.** A range was recovered, and its new node was lost too. The last survivor had restarted, so it had no route for the range, and
the second recovery gave it era 1 again. Had the lost node returned, nothing would have told it that its range was given up, and its generation
could have been the later.

**Cause.** The new generation leapt from the routes in memory. The survivor's durable note of the first recovery was read only to answer others.

**Fix.** The leap starts from the latest generation that the node knows for any of the keys, its notes included, or that another survivor knows
at the span's start or at any bound within it that this node knows.

**Cost.** One more round of calls, in rare cases.

**Test.** `a_second_recovery_begins_a_later_era_than_the_first`.
