# A standby keeps a copy with no id once a mirror has replaced it

**Who found it.** The model of two sites (seed 6227). It is still open.

**How it showed.** A prefix took both restores and a mirror. A restored value that the source no longer had stayed as a kept version, and each restore exited 0.

**Cause.** A mirrored null version names the value that it replaces. A named version whose id is its own version counts as a client's, [as after an erasure](standby-keeps-a-version-that-it-has-named.md).

**No fix was tried.** It would change how an entry applies, and was found too late for that.

**Test.** `a_standby_destroys_a_copy_with_no_id_that_a_mirror_has_replaced` is expected to fail.
