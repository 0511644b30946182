# Copies of a few ranges made all of a node's other replicas fall behind

**Found by** the [full-size benchmark](../full-size.md). A salvage left 5 of 628 ranges to copy. After 20 s at 80% of the disk's speed, 465 were at risk.

**Cause.** A node that is behind copies with all that its saves leave. The copies had the whole disk when the load began, so the saves got half of it, and the other half then counted as spare.

**Fix.** While the log is backlogged, what copies get beyond their usual share falls by a tenth each tick. It comes back over 5 s. The disk stays busy throughout.

| With 3 million keys, one run each | Before | After |
|---|---|---|
| Ranges at risk after a salvage, as the load begins and a minute later | 41, 803 | 39, 39 |
| Saves that the node took, of the clients' 76 MB/s | 52 | 76 |
| Put p99, in each 5 s | 113 to 204 ms | 72 to 118 ms |

A catch-up after 20 s away still takes 1.07 times what spare speed allows.

**Test.** `copies_that_hold_up_the_log_give_way_until_it_has_caught_up`.
