# A large batch of edits fails beside a dead node

**Found by** the round's record of requests under faults.

**How it showed.** One of three nodes is dead. A thousand keys are put, and a batch then appends to each. It gets 429, 503 or 504 after 3 to 8 s, try after try, though two replicas are well.
That was seen with round trips of 2 to 20 ms, on busy cores. With all nodes up it takes about a second, and release 0.7.0 takes two beside the dead node.
A clean stop does it too, and to keys that all three nodes have, once the range has had 1,024 entries since. At 10 ms, that batch first passed 39 s after the stop, when its range had split into 25.

**Cause.** `stage_tails` (`node/src/writes/batches/propose.rs`) awaits `may_extend` for one clause after another. In format 8, each is a [check of a base](../damaged-bases.md#while-a-member-lags):
a round trip, and a read on two disks. The batch runs out of time, or its range changes meanwhile, and the next try checks every base again.

**Fix.** A section checks 64 bases at a time. If that takes over 2 s, the next try stores its values whole.

**Tests.** `a_large_batch_of_edits_applies_beside_a_dead_node`.
