# The status is healthy while the clocks refuse puts

**Found by** the round's record of requests under faults.

**How it showed.** Two of four nodes have clocks that are two minutes fast. Every put with an expiry, or under a rule with `for`, gets 503 on every node, and its message says that no majority can be reached.
`status` says `HEALTHY`, which promises that puts are taken, and names no clock. With one fast clock it names that, and puts succeed. Release 0.7.0 takes the puts.

**Cause.** `propose_writes` (`node/src/replicas/settle.rs`) refuses such writes while the clocks are tied, with a plain `Unavailable`. No metric reports the tie, and `ClusterStatus::reasons` (`service/src/health.rs`) has no reason for it.
A node reports its clock only if it differs from the middle of all, and in a tie none does.

**Fix.** A leader reports that the clocks are disputed. The cluster is then `DEGRADED`, and `status` says why. The refusal's own message is still that of any 503.

**Tests.** `a_cluster_whose_clocks_are_tied_is_not_healthy_and_says_why`.
