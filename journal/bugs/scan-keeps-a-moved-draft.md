# A scan of a moved value kept its draft through the purge of its old folder

**Found by** the simulator, once its runs searched the disks after a purge: 3 of 95.

**How it showed.** `purge --prefix ada/` said OK. One node still had a draft of a value that had been moved out of `ada/`.

**Cause.** The purge rewrote the value, so its base died under the new name alone. An open scan of that name kept the base, and nothing tied it to the prefix.

**Fix.** A scan that keeps a dead blob of any delta or edited value is in the way of every purge. The mark on moved bases would not do, as older moves have none.

**Cost.** The purge of a prefix ends more scans of other keys, after its 5 s.

**Test.** `the_purge_of_a_prefix_ends_a_scan_that_keeps_one_of_its_drafts_under_a_new_name`.
