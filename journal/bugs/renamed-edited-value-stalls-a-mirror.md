# An edited value that was renamed often stopped all overwrites at a mirror

**Found by** the round's fourth check of the latest fixes.

**How it showed.** One value was appended to, and then renamed again and again. No other key got its new value at the target, and the lag grew.

**Cause.** [Our guard for edited moves](moved-value-loses-its-old-name-too-early.md) holds up all puts until the new name arrives. A short-lived name never does, and each such move handed its place to the next.

**Fix.** Such a guard hands nothing on, and ends after about 4 s.

**Test.** `an_edited_value_that_is_moved_again_and_again_holds_up_a_put_for_only_some_rounds`.

**Cost.** Beside such moves, overwrites arrive up to 4 s later. A value that is edited after its move is unguarded if its new name takes longer than that.
