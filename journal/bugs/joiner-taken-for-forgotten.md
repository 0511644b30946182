# A joiner that could not be called at first was never let in

**Found by** a later check of the fixes to the core. Release 0.3.0 did not have it.

**How it showed.** A new node's peer port was firewalled for its first 10 s. Minutes later it was still not in the status, and answered 503. A restart ended that.

**The cause.** A silent node with no record [counts as forgotten](forgotten-node-comes-back.md), and a joiner has no record until it has reported. The members dropped it, but
left its connections open. A node meets a peer only when that opens one, so they never answered its pings again.

**The fix.** To forget a peer now ends its connections, so one that was only paused calls again, and is met again. And a peer whose pings still arrive is not forgotten.

**What was rejected.** Ending the connections alone. A lone node would then drop and meet such a joiner every 3 s, and add a step to its lineage each time.

**A wrong guess.** The story first passed without the fix, since its nodes didn't know who the founders were.

**The cost.** None.

**Tests.** The story `a_joiner_that_cannot_be_called_at_first_is_not_taken_for_forgotten`, and `a_peer_that_the_node_has_forgotten_must_call_again` in `crates/host/src/peers/inbound.rs`.
