# A node refused a range's keys if each member had a broken link

**Found** while fixing [one broken link](one-broken-link.md), and left open then. Two separate ones among four nodes are enough.

**Cause.** Whichever member led, some node couldn't reach it, and a call needed a direct link.

**Fix.** In format 6, a client's request for a node behind a broken link goes to the peer that last said that it reaches that one. The peer makes the call as its own.

- It tells repeats of a write as a leader does, and then names the leader's run. So an attempt still arrives at most once.
- If it loses the leader, it says just that. The caller then asks the members, as after any lost answer. "Try elsewhere" would apply a write twice.
- Reads of the system range are not passed on. They give leases, and a revocation finds the holders by their calls.

**Rejected.** Passing on every message, so that the link would seem whole. Flow control, and a node's refusal of a written-off folder, each belong to one connection.

**What failed.** After a lost answer, a caller with a replica waited to see the write's fate there. But its replica gets no entries from that leader.

A later check paused the peer that was passing writes on, and found [another bug](silent-go-between.md).

**Tests.** `every_node_serves_every_key_when_each_has_a_broken_link`, which was expected to fail, and the two stories after it.

**Cost.** One more hop for such requests, and a look-up in an empty map for all others. A node that can't reach placement still counts as down there.
