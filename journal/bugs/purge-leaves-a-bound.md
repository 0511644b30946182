# A range's bound kept the beginning of a deleted key's name

**Found by** [the fix](purge-said-ok-beside-bounds.md) that made `purge` report such bounds.

**How it showed.** A range has split between `ada` and `zoe`, and `zoe` is deleted. `purge` waited 45 s, and failed for the bound `z`. After ordinary use, it failed three times of three.

**Cause.** Only a merge removed a bound, and two ranges merge only if both are cold and together small.

**A fix that failed.** Placement merged an empty range with a cold neighbour of any size. Its own tests passed, and the case did not: the neighbour counted as cold only
after 71 s, so it took a second purge. The rule also made every cold range a candidate in each report, and it can't touch the common bound, which has live keys on both
sides.

**The fix.** The purge has the upper range split at its first live key. It then has placement pair the empty part with the range before, whatever that one's size or load.
It asks twice a second until the bound is gone, so nothing has to survive a failover.

**Tests.** `purge_removes_the_range_bounds_that_only_deleted_keys_began_with`, and on five nodes `the_purge_of_a_prefix_leaves_its_name_in_no_file_though_ranges_began_there_and_an_upload_was_open`.
