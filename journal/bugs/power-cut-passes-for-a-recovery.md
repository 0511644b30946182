# A plain power cut passed for a recovery

**Found by** the check of this round's fixes, in its part on the core. It was in no release: [the fix for rollbacks](point-survives-a-rollback.md) brought it.

**How it showed.** All nodes rebooted, and two ranges later merged. A mirror then kept 36 of 39 deleted keys as conflicts, and a standby asked for its whole chain.

**Cause.** A merge gave each half the other's skipped stamps, and a fitted point was refused if any range had skipped its greatest. We had known of those needless 410s, and taken them
for harmless. But a mirror and a standby take such a 410 for a sign of lost writes.

**Fix.** Writes that a rollback undid came after the copies were made, so every range skips their stamps. A merge keeps only what both halves have skipped, and a fitted point ends only if all its ranges have skipped its greatest stamp.

**Tests.** `a_merge_keeps_only_what_both_ranges_have_skipped` and `a_fitted_point_is_lost_to_a_skip_of_its_time_and_not_to_one_that_it_has_seen`, both seen to fail.

**Cost.** If nodes were copied at different times while they ran, such a point from between the copies goes unnoticed.
