# `status --check` passed just after a drive was replaced

**Found by** the round's opening check of the operator's tools. A script that followed the manual replaced a drive of each of three nodes within a second, and 240 of 400 values were lost.

**Cause.** A node looked at its drives' paths every 2 s, and a status had it report the last result. Then, for a few seconds, `can-stop` went by leaders that had yet to hear of the loss. And a node's missing values were excused while any of its ranges was moving.

**Fix.** A node [probes its devices](../probes.md) before it answers a status. It also says itself in which ranges it lacks values as a voter, and neither the verdict nor `can-stop` counts on it there.

**Cost.** A sync on each node and a read of each drive's label, for each status.

**Test.** `the_status_knows_at_once_of_a_drive_that_has_gone_or_hangs`, `no_other_node_may_stop_from_the_moment_that_a_drive_is_replaced_until_its_values_are_back`.
