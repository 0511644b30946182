# Saved entries left no room for the checkpoint of their rows

**Found by** the simulator (seed 9738756 with `--crowding`, during the round's fixes to room).

**How it showed.** A full follower took 290 KB of batches with long keys. Two checkpoints saved those entries, and the next, of 82 KB, found 80 KB free.

**Cause.** A checkpoint that may not fit waits for a merge, which drops the entries' earlier copies. But it did so only while many entries were still unapplied.

**Fix.** It waits whatever it has to save.

**Test.** `a_checkpoint_that_does_not_fit_waits_for_a_merge_though_no_entry_is_left`.
