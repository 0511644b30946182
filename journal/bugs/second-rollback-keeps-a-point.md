# A second recovery from the same copies kept the points of the first

**Found by** the second check of this round's fixes, in its part on the core. 0.5.0 has it too.

**How it showed.** All folders were put back, and recovered. After more writes the same was done again. A mirror then exited 0, and replaced the target's 20 last copies with older values.

**Cause.** An era is only a count, so both recoveries made the same one.

**Fix.** From format 6 on, a recovered range stores the stamps between its last and the recovery as a [skip](point-survives-a-rollback.md).

**Test.** `a_second_recovery_from_the_same_copy_ends_the_points_of_the_first`, seen to fail.
