# The status is healthy while the clocks refuse puts (open)

**Found by** the round's record of requests under faults.

**How it shows.** Two of four nodes have clocks that are two minutes fast. Every put with an expiry, or under a rule with `for`, gets 503 on every node, and its message says that no majority can be reached.
`status` says `HEALTHY`, which promises that puts are taken, and names no clock. With one fast clock it names that, and puts succeed. Release 0.7.0 takes the puts.

**The cause.** `propose_writes` (`node/src/replicas/settle.rs`) refuses such writes while the clocks are tied, with a plain `Unavailable`. No metric reports the tie, and `ClusterStatus::reasons` (`service/src/health.rs`) has no reason for it.
A node reports its clock only if it differs from the middle of all, and in a tie none does.

**Open.** The case of the same name shows it.
