# A standby kept a copy with no id once a mirror had replaced it

**Who found it.** The model of two sites (seed 6227).

**How it showed.** A prefix took both restores and a mirror. A restored value that the source no longer had stayed as a kept version, and each restore exited 0.

**Cause.** A mirrored null version names the value that it replaces. A named version whose id is its own version counts as a client's, [as after an erasure](standby-keeps-a-version-that-it-has-named.md).

**Fix.** From format 6, a mirror names no value that was restored with no id. Its erasures already went by that rule.

**Test.** `a_standby_destroys_a_copy_with_no_id_that_a_mirror_has_replaced`.
