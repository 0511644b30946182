# After `recover` of some ranges, each merge made a mirror diverge again

**Found by** a test of the new copies, before their release.

**How it showed.** With no further fault, the mirror waited for `--overwrite` whenever a recovered range merged with a sound one.

**Cause.** A point has a digest of its keys' eras, and such a merge gives the sound keys the later era.

**Fix.** A copy's point also has its ranges' greatest era and greatest fence. A recovery raises the fence, and a merge changes neither. A recovery just outside the prefix can still cause one false alarm.

**Test.** `a_copy_s_point_outlasts_a_merge_of_two_eras_and_not_a_recovery_that_gives_the_same_eras`.
