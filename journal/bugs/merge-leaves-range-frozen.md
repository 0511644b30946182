# A broken link during a merge left a range frozen

**Found by** the round's opening check of replication.

**How it showed.** One node lost its way to another just as empty ranges merged. Up to a tenth of the keys got 503 on every node until the link was
mended, and the status said that every key could be read.

**The cause.** The lower range's leader absorbs the upper one only once its own replica of that has the freeze. It never got it, and neither leader handed over.

**The fix.** Both leaders now leave a [broken link](one-broken-link.md), frozen or not. For any other cause, a leader whose merge has waited 2 s hands over to
the upper range's leader, which has the freeze. A range that has been frozen for 8 s counts as unavailable.

**What was rejected.** Thawing the range. Its leader can't know that the lower range has not absorbed it.

**The cost.** None.

**Tests.** `a_merge_ends_though_the_lower_leader_never_hears_of_the_freeze`, `a_range_that_stays_frozen_is_called_unavailable`.
