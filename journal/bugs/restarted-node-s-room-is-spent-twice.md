# A nearly full node that restarts is sent more than it can hold

**Found by** the simulator (seed 3103857, `not refilled`). The smallest of three disks was nearly full, and lost power for a second beside many copies. It caught up only by using its reserve, and an empty disk of its size could not.

**Cause.** Leaders keep a nearly full node's limit through a brief absence. But each report of the node's replaces that, and shows nothing of the entries that it has yet to take. So its room is given out again until it has caught up.

**Fix.** A leader goes on counting what it has lost since the node's last report from before it lagged, until the node has caught up in every range that it leads.

**Cost.** That counts twice what the node has taken meanwhile. So near its limit, some puts that would fit get 429 until it has caught up.

**Test.** `a_nearly_full_node_that_restarts_is_sent_no_more_than_it_can_hold` was an expected failure. It holds the node's entries back, to widen that time.
