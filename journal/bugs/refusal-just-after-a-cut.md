# A stored key's write got 503 just after a cut had healed

**Found by** the set-up of a case for [revoked writes](../../docs/security.md#when-a-change-takes-hold), which it stopped in 5 of 8 runs.

**How it showed.** Three of seven nodes were cut off for some seconds. Once the status was healthy again, a new key put through one of them, and got 503 for 0.8 s.

**Cause.** A log line at each refusal showed that the leader's lease on the keys had lapsed. Its read of them had begun during the cut, and succeeded 3.9 s later.
A lease of 3 s runs from when the read began, so it was over as it came. The node took that for a success, and rested for a second. The leader refused at once meanwhile,
though the node that takes a request waits for its own lease.

**Fix.** A leader waits up to 1.5 s for a lease before it lets a write in, as it does after a start.

Reading that code showed a second fault. A write that was let in, and waited elsewhere than in the leader's queue while the lease lapsed and was renewed, was proposed
though the new copy had no such key. Such a write is now refused. No run has shown that one.

**Tests.** `a_write_with_a_permit_waits_for_a_lease_that_is_about_to_be_renewed`, and the one in `node/writes/permits.rs`.
