# A revoked key's puts applied after the revocation's 204

**Found by** the round's opening check of guards and stress.

**How it showed.** Three of seven nodes were cut off, among them a range's leader and one follower. Puts with a stored key waited on the
third for that leader. The key was revoked with 204, and once the third reached the leader, 14 of 16 puts got 200.

**Cause.** A revocation waits for a silent node only until its lease has run out. But a leader judged permits by its copy of the keys, however
old that was, and a permit could be on its way for longer than the lease.

**Fix.** The copy comes with the end of its lease, on the node's own clock. A leader proposes a write, or a step of a prefix delete, that has a
permit only before that moment. It checks as it proposes, since a write may wait 3 s after it was let in.

**Rejected.** Passing the time that is left: a pause between the front end and the loop would lengthen the lease. Folding the lease into
the write's expiry: a write that only waited for the disk would get 503, though the lease had been renewed.

**Cost.** A leader that can't renew its lease refuses stored keys' writes with 503, also those that other nodes took. Each such write costs
two more lookups in small maps.

An entry that was proposed under the lease could still commit after the 204. That has [a fix of its own](revoked-write-commits-late.md).

**Still open.**

- Half of the nodes, if forgotten while they are cut off and running, renew each other's leases. They see what they would if the other half
  had died, in which case they must go on. The others see what they would if that half had died, in which case a revocation must work.
  Asking for a larger share of vouchers only moves the line, since any share can be forgotten. But only nodes without replicas can be, so they
  serve no value: the key gets their metrics, and 503 for a get. The case `forgotten-half-serves-revoked-key` shows it.

**Test.** The story `a_leader_whose_copy_of_the_keys_has_no_lease_proposes_no_write_with_a_permit`.
