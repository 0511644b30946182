# A suspension ended in a removal

**Found by** the round's opening check of replication and requests.

**How it showed.** The network between three nodes failed for 54 s. As it came back, up to two thirds of the ranges dropped a member, whose node deleted the
values. Placement then copied them back.

**Cause.** A leader heard one peer a tick before the other, and began to suspend the second. The joint configuration doesn't say why a voter leaves, so
the next step guessed: one that answers must have been ordered out.

**Fix.** A voter of three or fewer that leaves with no replacement is always suspended, and so gets its vote back at once. We had once tried that and
undone it, because a voter that was ordered out came straight back. But only stories gave such orders: placement removes a member only from four.

**Cost.** None for users. Two stories in `reshaping.rs` reach their state another way: one adds a fourth voter first, and one retires a voter of two by replacing it. That one also runs with a suspended member.

**Test.** `a_node_that_returns_just_as_it_is_being_suspended_keeps_its_replicas` in the stories' `reboots.rs`.
