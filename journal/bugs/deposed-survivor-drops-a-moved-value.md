# `recover` drops a moved value if the survivor is a deposed leader

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A range's leader was cut off for 6 s. The others committed a move into the range and a batch that spanned it, and then both their disks were lost.
`recover` exited 0 and named none of those keys. The value, which the survivor had under its old name, was gone, and the batch was half applied. Release 0.7.0 does the same.

**Cause.** The survivor still takes itself for the leader, so it logs the probe of `recover`'s preview, with a stamp later than the batch's `had_by`.
`refound` (`node/src/replicas/force.rs`) applied that entry, and then took the range's last stamp as proof of the batch, in `kept_moves`, `has_arrived` and `name_torn_batches`. Only a committed entry's stamp proves that.

**Fix.** All three go by the stamp from before the rest of the log is applied. That log and the new range reach the disk in one checkpoint, so a kill can't make it pass for committed.
`ApplyLog` applies it earlier, but only on nodes of release 0.7.0, whose batches have no `had_by`.

**Test.** `a_moved_value_gets_its_new_name_though_the_survivor_has_logged_an_entry_as_a_deposed_leader`.

**Cost.** A whole batch may be named as torn, if the survivor did not know that its last entry had committed.
