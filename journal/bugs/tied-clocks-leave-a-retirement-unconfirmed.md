# Tied clocks left a retirement unconfirmed

**Found by** the simulator, seed 20001078, before any release had it.

**How it showed.** A node had been replaced, two of four clocks were wrong, and all nodes restarted. Beside the clocks, the status then gave a second reason for good: that it was unconfirmed.

**Cause.** A new placement asks each node to store the [retired folders](../retirement.md), but it did so only while the cluster was healthy, so that no slow node holds up a status. Tied clocks had just become a reason to be degraded.

**Fix.** It asks unless some reason may slow a node. Clocks, zones and what `recover` has left don't.

**Test.** `a_new_placement_confirms_an_old_retirement_though_the_clocks_are_tied`.

**Cost.** None.
