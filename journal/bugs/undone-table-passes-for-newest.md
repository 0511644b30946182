# After `recover`, an undone list of access keys passed for the newest

**Found by** reading, in a later check of the operator's tools. It was shown on the front ends' own code with a store in memory, and later on real processes.

**How it showed.** `recover` set the system range back by several changes, while one node was cut off with the latest copy of the keys. A key was then revoked.
Once that node was back and the system range out of reach, all took its copy, and the key worked again.

**The cause.** Copies are ordered by a count of changes, which `recover` sets back with the table.

**The fix.** A change's number is at least the time of day in microseconds.

**A fix that fell short.** If `recover` had undone the key's creation, its revocation got 404 and wrote nothing, so the number stayed low. A later check of the operator's tools then read values with that key.
A revocation now writes the table even if it lacks the key.

**What is left.** It rests on the changing node's clock being later than the undone changes, which are over a minute old. Changes made through a node of 0.3.0 only count.
And `recover` may give up a revocation itself, as any write; the same check showed that. The manual now says to look at the keys.

**The cost.** A revocation that gets 404 counts as a change. So a restore into that cluster brings access keys only if it is asked to.

**Tests.** `a_copy_that_missed_a_revocation_does_not_spread_after_a_recovery_has_undone_its_last_changes`, and `a_copy_that_missed_a_revocation_does_not_spread_after_a_recovery_has_undone_the_key`.
