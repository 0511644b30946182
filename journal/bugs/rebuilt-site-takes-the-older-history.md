# Switching back to a rebuilt site could erase the older history

**Found by** the second check of backups and the mirror.

**How it showed.** The versions that had come from the lost site were conflicts, and the `--overwrite` that those advise destroyed them.

**Cause.** Every mirrored version counted as the present source's.

**Fix.** The plan has the time at which its source began. A version that was kept before that counts as the target's own.

**Test.** `the_sites_switch_back_after_the_first_was_rebuilt`.
