# A nearly full node that restarts is sent more than it can hold (open)

**Found by** the simulator (seed 3103857, `not refilled`). The smallest of three disks was nearly full, and lost power for a second beside many copies. It caught up only by using its reserve, and an empty disk of its size could not.

**Cause.** Leaders keep a nearly full node's limit through a brief absence. But each report of the node's replaces that, and shows nothing of the entries that it has yet to take. So its room is given out again until it has caught up.

**An idea.** A leader could go on counting what it has lost since the absence began, until the node has caught up in every range. That counts twice what the node has taken meanwhile, and so refuses puts that would fit.

**Test.** `a_nearly_full_node_that_restarts_is_sent_no_more_than_it_can_hold`, which is expected to fail. It holds the node's entries back, to widen that time.

**That was then tried, and undone.** A report from a voter that lagged in any range no longer reset what its leader had sent since, and the test passed. But `documents` on the reference disks then had 93 to 324 failed
operations in each of three runs, and a put p99 of 2.1 to 3.4 s against 0.3. We take it that on saturated disks some range always lags, so the count never ends. A fix must count only the entries that the voter still lacks.
