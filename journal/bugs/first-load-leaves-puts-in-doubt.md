# A first load left puts in doubt, with no fault

**Found by** counting the nodes' answers in a first load [on 120 machines](../where-the-time-goes.md): some puts got 504, and a few 400. Six nodes on a busy machine show the same, with six clients of 1,024 workers.

**How it showed.** Each 504 was `outcome_forgotten`, which the Rust client gives its caller as an unknown outcome. `oncekv bench` hid that: it made such a write anew, and counted no error.
Each 400 was an upload that the client had broken off.

**Cause.** The client left a node that had kept a write for a second, once the range had another leader, since the node might be cut off. In a first load it is only busy, and its ranges split and move.
The resend then came to a leader that was new to the range, and so [could not tell](../brief-keys.md) whether the first attempt had applied.

**Fix.** A write stays with a node that has stored another within the last second. Three loads of 22,500 puts had 71, 5 and 784 in doubt before, and 0, 0 and 2 after. Those two had left a node that was silent for too long.
`bench` now reports the writes that it makes anew, as `repeated`. Earlier runs that say that no request failed did not count them.

**Test.** `a_write_leaves_a_former_leader_only_if_that_stores_no_others`.
