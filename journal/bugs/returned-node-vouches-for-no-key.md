# After a long cut, all access keys got 503 though a majority had never stopped

**Found by** the round's third check of revocations. [The fix for a long-dead voucher](long-dead-node-holds-up-revocations.md) brought it.

**How it showed.** Of five nodes, n5 is cut off for 70 s. n1 and n2 die, and the cut ends. n3, n4 and n5 have a range's majority, but stored keys get 503 on all three.

**Cause.** n5's place among the vouchers was vacant after 40 s. Only a write to the system range gives it back, so two of five vouched.

**Rejected.** To let a returned node vouch in its vacant place. n1 and n2 may be beyond a cut, and not dead. With the vacant place they are three of five, and may have acknowledged a revocation.

**Fix.** A place is given up only if, for 40 s, so few have answered that one more reboot would stop all changes. That is one silent node of three or four, or two of five.

**No rule has both.** Say n5 has long been silent, and n3 and n4 reboot. n1 and n2 can't tell that from a cut with the earlier n3 and n4 beyond it, where n5 has just come back.
Either that side renews no lease, or this side acknowledges no revocation. We chose the second: the revocation takes effect on all nodes that are reached, gets 504, and `node forget n5` ends that.

**What is left.** Where a place has been given up, its node counts for no lease until it has reached the system range. A majority of three nodes has that range, and one of four has half of the places without it.
Among five, two must have been silent at once, and two others must fail before the one has been listed again.

**Tests.** `a_node_that_returns_from_a_long_cut_vouches_while_the_system_range_is_down` fails without the fix.
`a_node_that_reboots_beside_two_long_dead_ones_of_five_still_counts_for_a_revocation` guards the earlier one.

**Cost.** Among five nodes or more, a long-dead node counts again towards the half that may not reboot or be down at once, as in 0.5.0. The watcher of a silent node asks all others once a second or so.
