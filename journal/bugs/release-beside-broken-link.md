# A trustee released a replica though the third voter had never been away

**Found by** a later check of the fixes to folders, lineages and parking. Release 0.3.0 did not have it.

**How it showed.** The link between n2 and n3 was broken, and n2 rebooted cleanly. It stayed in doubt, so when n3 died later, n1 and n2 refused service.

**The cause.** n2 had parked with n1, which [released it](parked-waits-for-trustee.md) at n3's next message. After the reboot it needed the word of n3, which it could not reach.

**The fix.** A trustee releases only if it has itself found the third voter absent since the parking. To release less often is always safe, so the model is as it was.

**What was rejected.** Letting the stopping node decide. For the first seconds it can't tell a broken link from a crash.

**The cost.** The trustee keeps that in memory. If it restarts, it may release beside a broken link, or not release at all. A third voter that comes back and crashes again during the reboot is still waited for.

**Test.** The story `a_replica_that_parks_beside_a_broken_link_keeps_its_trustee`.
