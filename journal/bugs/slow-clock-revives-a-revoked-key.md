# A slow clock revived a key that was revoked after a recovery

**Found by** the round's opening check of what the manual and the journal admit.

**How it showed.** In a later outage, the revoked key read 6 to 12 of 60 values.

**Cause.** Copies of the keys were ordered by one node's clock. A paused node had a change that `recover` had undone, and its serial was greater than the revocation's.

**Fix.** Before a change settles, its serial gets the system range's era in its upper 12 bits. Every release compares serials as numbers, so this needs no format.

**Cost.** One more write, at the first such change after a recovery.

**Tests.** `a_copy_that_missed_a_revocation_does_not_spread_after_a_recovery_has_undone_a_change_by_a_faster_clock`.
