# A revocation got 504 after a reboot beside a long-dead node

**Found by** the round's opening check of the manual's caveats.

**Cause.** The dead node and the rebooted one's earlier epoch were two of three vouchers. They [might have been renewing each other's leases](namesake-keeps-its-lease.md) beyond a cut.

**Fix.** A node that has not answered for 40 s leaves its place in the list vacant, by the usual two changes. Nobody can vouch in a vacant place, so a change needs no word from it.
The node takes it again on its return. Each node watches the next in the list, and a place is given up only while most answer.

**Rejected.** To take the node off the list. One of the two that are left would then be half, and its earlier epoch could vouch alone.

**What is left.** Half of the nodes may still reboot or die within 40 s of each other. That can't be told from the cut, and the manual says what to do.

**Tests.** `a_node_that_reboots_beside_a_long_dead_one_still_counts_for_a_revocation`, which was expected to fail, and `a_node_that_has_long_been_silent_vouches_for_nobody_beyond_a_cut`.

**Cost.** One small call for each table, node and a second or more. A node that returns from a long cut while the system range is down helps to renew no lease, so a place is [now given up only where it must be](returned-node-vouches-for-no-key.md).
