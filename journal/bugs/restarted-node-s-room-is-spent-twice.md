# A nearly full node that restarts is sent more than it can hold (open)

**Found by** the simulator (seed 3103857, `not refilled`). The smallest of three disks was nearly full, and lost power for a second beside many copies. It caught up only by using its reserve, and an empty disk of its size could not.

**Cause.** Leaders keep a nearly full node's limit through a brief absence. But each report of the node's replaces that, and shows nothing of the entries that it has yet to take. So its room is given out again until it has caught up.

**An idea.** A leader could go on counting what it has lost since the absence began, until the node has caught up in every range. That counts twice what the node has taken meanwhile, and so refuses puts that would fit.

**Test.** `a_nearly_full_node_that_restarts_is_sent_no_more_than_it_can_hold`, which is expected to fail. It holds the node's entries back, to widen that time.

**That was then tried, and undone.** A report from a voter that lagged in any range no longer reset what its leader had sent since, and the test passed. But it was one of two suspects when [saves failed on saturated disks](saturated-cluster-fails-saves.md), and was not cleared.
Some range may always lag there, so that the count never ends. A fix should count only the entries that the voter still lacks.
