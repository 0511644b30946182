# A silent death kept a batch's other keys locked for up to 1.4 s

**Found by** the round's opening check of the core.

**How it showed.** On twelve quiet nodes, a batch's home had no replica of a range whose leader fell silent. Puts to the batch's other keys waited 0.4 to 1.4 s, and a scan of several ranges as long.

**Cause.** The home waited for the route to change, and never asked for it. So the members had no reason to check on their leader. A cut waited for the silent node until that counted as down.

**Fix.** A batch's sections go through [`Router::ask_leader`](../waits.md), which seeks a successor for a quiet leader. A cut gives up on a node that is overdue, and then asks the members.

**Cost.** None on a sound cluster.

**Tests.** `a_batch_has_a_distant_silent_leader_replaced_at_once` and `a_scan_has_a_distant_silent_leader_replaced_at_once`, both seen to fail.
