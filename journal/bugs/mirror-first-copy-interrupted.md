# A mirror that was killed in its first copy kept deleted keys

**How it showed.** Kill the mirror in its first pass, delete keys that it has copied, and run it again. They stayed at the target, as conflicts.

**Cause.** A part with no point of the source can't tell whether `recover` has lost writes there, so it deletes nothing. It noted its first point when the pass ended.

**The fix.** It notes a point before the first write. It doubts the source only if the target had keys by then.

**Test.** `a_key_that_is_deleted_after_a_first_copy_broke_off_is_deleted_at_the_target`.
