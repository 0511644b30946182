# A later route hid a recovery

**Found by** our own reading, as a suspicion. The round's opening check of the operator's tools showed it on nine nodes.

**How it showed.** Nodes that `recover` had given up started on their old folders, and asked the survivor about their ranges. It answered, and they served
all the same: up to 49 stale reads of 120, and five lost puts.

**Cause.** The answer had the recovered range for one key, and for another a range that had since split off it. The asker put both into one table of routes, where the later
displaces all of the earlier. The first key then seemed to have no successor.

**Fix.** Each route of an answer is held against the replicas by itself. Nothing else was tried, and it costs nothing.

**Test.** `a_later_route_in_the_same_answer_hides_no_recovery` in the stories' `forced.rs`.
