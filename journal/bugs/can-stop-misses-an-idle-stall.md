# `can-stop` said yes beside an idle node whose disk had stalled

**Found by** the round's opening check of the operator's tools. The status was `HEALTHY` 20 s into the stall, and puts failed once a second node had stopped.

**Cause.** A node learned of a stall only from a write, and nothing had it make one.

**Fix.** The same [probe](../probes.md) writes and syncs a mark. A node whose probe is overdue is not counted on.

**Test.** `no_other_node_may_stop_beside_a_stalled_disk_that_no_client_writes_to`.
