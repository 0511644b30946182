# After `recover`, a mirror undid a restore

**Found by** a check of the mirror under faults, in release 0.5.0.

**How it showed.** `recover` revived 20 mistakes that a restore had mended. The mirror copied them over the mended values, with no conflict.

**Cause.** A value in doubt yielded to any with a later date, and a restored value has an old one.

**Fix.** The source's value must also be among its changes since the recovery, or be dated after the target stored its own.

**Test.** `a_mistake_that_recover_revives_does_not_replace_the_restored_value_at_the_target`.
