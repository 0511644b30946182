# An edited value that was renamed often stopped all overwrites at a mirror

**Found by** the round's fourth check of the latest fixes.

**How it showed.** One value was appended to, and then renamed again and again. No other key got its new value at the target, and the lag grew.

**Cause.** [Our guard for edited moves](moved-value-loses-its-old-name-too-early.md) holds up all puts until the new name arrives. A short-lived name never does, and each such move handed its place to the next.

**Fix.** Such a guard hands nothing on, and ends after about 4 s. That was not enough: a key whose wait had ended was read again for its size, and that try began a new wait. So the size now comes first.

**Test.** `an_overwrite_arrives_while_an_edited_value_is_renamed_again_and_again`.

**Cost.** Beside such moves, overwrites arrive up to 4 s later. A value that is edited after its move is unguarded if its new name takes longer than that.
