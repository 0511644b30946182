# The check of tombstones read a replica that had been replaced

**Found by** seed 72736 on `7721a58d`. The fault was in the simulator's check, and no client got a wrong answer.

**How it showed.** `no tombstone`: a node had a tombstone that was four seconds older than a value which a client had seen.

**Cause.** n0 was paused for longer than `repair.after`, just after the key was deleted. The key was put again, and repair gave n0's replicas to other nodes. The cluster
was then healthy and verified while n0 was still paused. The check looked into every process, and so into n0's replica, which had stood still.

**Fix.** The check asks the members that `verify` has just compared. Only those are known to have applied all that clients saw. The message names the node.

**Rejected.** Passing over a replica whose last stamp is behind the value's would also pass over one that has lost the value and its stamp together.

**Test.** `a_paused_node_that_repair_has_replaced_need_not_have_a_deleted_key_s_next_value`.
