# A `forget` just after a stop stranded ranges

**Found by** the round's opening check of the operator's tools.

**How it showed.** A node was drained, stopped and forgotten within three seconds. Some ranges kept it as a learner for good, and after the
next start of all nodes they waited for it, and refused 40% of the keys.

**The cause.** `forget` deleted the mark of the drain first. Placement still took the node for up, and ordered moves to it. The leaders then
dropped the peer, and a peer that isn't pinged is never silent, so they never gave the move up.

**The fix.** The mark of the drain goes last. A leader gives up a move to a node that it doesn't know, which also frees the ranges that
an earlier release has stranded.

**What was rejected.** Not waiting for an unknown learner after a long absence. A node can't tell one that was forgotten from one that it has
never met, and that one may have a copy which `recover` kept.

**The cost.** A new leader that has yet to hear of a new node gives up its move, and placement orders it again.

**Test.** The story `a_move_to_a_node_that_is_then_forgotten_is_given_up`, and `crates/http/tests/forget.rs` for the order of the writes.
