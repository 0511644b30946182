# The purge of a prefix left the draft of a value that was moved before format 6

**Found by** a check of this round's fixes, in its part on the operator's tools.

**How it showed.** A document was edited and moved under 0.5.0. After the upgrade, `purge --prefix` of its old folder said OK, and every node still had the draft.

**Cause.** Outside the prefix, a purge dropped only marked bases, and older moves left no mark.

**Fix.** A range knows whether all its moved bases are marked: they are if its first batch was of format 6. Otherwise the purge drops every base in it, and then has the range say so.

**What was rejected.** Asking for one full purge after the upgrade: whoever skips it gets a false OK. Going by an item's stamp: later saves keep the base, and get new stamps.

**Cost.** After an upgrade or a `recover`, the first purge of any prefix rewrites all deltas in the ranges that have had a batch.

**Test.** `the_purge_of_a_prefix_erases_a_draft_that_left_it_before_the_upgrade`.
