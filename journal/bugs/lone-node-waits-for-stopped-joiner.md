# A single node waits for a joiner that has been stopped

**Found by** a later check of the clients' record under faults. It came with 0.4.0's wait for a sole voter.

**How it shows.** A joiner with a wrong `peer.advertise` calls a single node, and that reboots. Gets answer 503, also after the joiner is stopped, and `node forget` gets 503.
Neither the log nor `status` says that another restart ends it. Nothing is lost, and a cluster of three is not affected.

**The cause.** A sole voter waits for [visitors](uncallable-joiner-is-waited-for.md) too (`Roll::all_nodes`), and nothing drops a visitor that has stopped calling.

**Why not drop a silent visitor.** A caller that can't be called back may be the real cluster, calling an old copy from when it had one node. If a visitor were dropped
once it fell silent, that copy would serve stale data as soon as the link failed in the other direction too. That would trade an outage, which a restart ends, for a wrong answer.

**The fix.** A ping says if its sender has no replica, and a sole voter waits for no such visitor. The real cluster's members have replicas, so an old copy still waits for them.

**Test.** The story `a_single_node_that_reboots_does_not_wait_for_an_empty_joiner_that_it_cannot_call`.
