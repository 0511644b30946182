# `recover` loses a moved value unnamed, if the survivor applies the move only as its range is forced (open)

**Found by** `--missed-moves`: seed 7700828 at 20ea50a1 failed with `lost move`.

**How it showed.** A value was moved across ranges, and two of three nodes were lost just afterwards. After `recover` neither name had the value, and neither was named.

**Cause.** The survivor had the move in its log, but had not applied it. The new name's range was forced first, and had nothing to give back. Forcing the old name's range then applied the move, and retained the value.
`plan_returns` chose the new name, and dropped that since it lay outside the range.

**Partial fix.** If this node's replica of the new name's range has been forced since the move, the value gets its old name back. If that range still has the move's intent, which then commits, both names have it.

**What is left,** by reading. The value is still lost if the new name's range was forced on another survivor, or the old name has been taken again. Applying the tails of all lost ranges before any is forced would end both.

**Test.** `a_value_whose_move_applies_only_after_its_new_range_was_forced_gets_its_old_name_back`. What is left has none.
