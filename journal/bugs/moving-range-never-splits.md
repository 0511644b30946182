# A move kept its range from splitting, and need never end

**Found by** the round's opening check of overload, with a range that got hot while it moved off a drained node.

**How it showed.** The range had not split after 45 s, at five times `range.max_size`, while five of nine nodes were idle.

**Cause.** A range can't split while it has a learner. Placement gave up only the moves that it had itself ordered for balance, and only for load. And no write waited for a learner, so one that was slower than the voters trailed them for good.

**Fix.** A pressing split goes before any move. Puts wait for a learner that is late, and at a deadline its move is ended. [The decision](../moves-and-rest.md) has the options.

**Cost.** A copy that is given up is thrown away. A repair of such a range waits for the split. While a learner is late, its range's puts wait up to 0.7 s.

**Tests.** `splits.rs` in placement's model, and the stories of `late_moves.rs`.
