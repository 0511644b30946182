# A merge hid a rollback

**Found by** the second check of this round's fixes, in its part on the core. It was in no release: [the fix for needless 410s](power-cut-passes-for-a-recovery.md) brought it.

**How it showed.** The folders were copied while a range was frozen for a merge. After the rollback a point got 410, and then 200 again. `mirror --once` exited 0 with 20 keys wrong.

**Cause.** A frozen range gives no stamp, and so stores no skip. The merge kept only what both halves had stored.

**Fix.** In a merge, each half counts as having skipped all stamps beyond its last.

**Test.** `a_merge_keeps_a_skip_through_which_the_other_range_was_frozen`, seen to fail. `a_merge_keeps_only_what_both_ranges_have_skipped` now gives its ranges a last stamp.
