# After a killed restore, an unrelated one replaced the prefix's values

**Who found it.** A check of the new restore, before its release.

**How it showed.** A restore of a chain's next backup was killed, and left its prefix locked. `restore --keep-existing` of another cluster's backup then replaced values, and exited 0.

**Cause.** Any prefix that an unfinished restore had locked was taken for empty.

**Fix.** A plain restore judges the prefix again once it has the lock. Unless that is empty, or its chain goes on from it, it unlocks it and goes among the keys.

**Test.** `a_prefix_that_a_killed_restore_has_left_locked_keeps_its_keys_beside_another_chain`.
