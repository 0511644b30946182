# A power cut just after `node forget` stopped the cluster

**Found by** the check of this round's first fixes, in its part on the core. All three nodes were back, and waited for the forgotten fourth.

**Cause.** `forget` answered once the system range had the change. Each node dropped the peer from its own disk seconds later. After the cut, the system range itself waited for that peer.

**Fix.** From format 6 on, `forget` answers only once every node that is up has dropped the peer durably, and stored its folder as barred. One that doesn't manage within 4 s counts as having been down.

**Test.** `a_power_cut_just_after_a_forget_leaves_nobody_waiting_for_that_node`, seen to fail.

**Cost.** A `forget` takes a checkpoint on each node, and up to 4 s beside another dead one.
