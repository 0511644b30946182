# One broken link stopped every wide scan, and the writes through its ends

**Found by** the round's opening check of replication.

**How it showed.** Two of three nodes couldn't reach each other, and both reached the third. Every scan across ranges got 503 on all three.
Each of the two refused the keys that the other led, and the status called ranges unavailable that were served.

**The cause.** A leader needs only a majority, so nothing moved it. But a write, a scan's cut and a report to placement each need a direct link to
the leader. No node could tell a broken link from a dead peer.

**The fix.** A ping names the nodes that its sender misses, and the pong says which of them the other reaches. After 2 s of such word the link counts as
broken, and a leader hands over to a member with fewer broken links. Placement and moves hand no lead back. The status names the link and is
`DEGRADED`, and `can-stop` counts only members that reach each other. The fields are optional, so no new format is needed.

**What was rejected.**

- Handing over only when the leader misses a *voter*. That mends three nodes, but in five the two ends lead ranges that they don't share.
- Passing messages through a third node. It would also cover a range whose members all have broken links. But it needs a new format, and every
  rule that takes a broken connection to mean lost messages would have to hold across two connections.
- Passing on all that a node misses, even what it pings only for another's sake. The nodes would keep each other pinging a dead one for ever.

**The cost.** The ends of a broken link lead nothing, so the others lead more. A dead node is pinged by its peers' peers too. A move off the one member
that reaches both ends waits for the link. Nodes of release 0.3.0 take no part.

That left [a range whose members all have a broken link](each-member-has-a-broken-link.md).

**Tests.** `every_node_goes_on_serving_every_key_and_the_status_names_the_link`, `the_node_between_two_that_are_apart_may_not_stop`.
