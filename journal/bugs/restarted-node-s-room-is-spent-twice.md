# A nearly full node that restarts is sent more than it can hold

**Found by** the simulator (seed 3103857, `not refilled`). The smallest of three disks was nearly full, and lost power for a second beside many copies. It caught up only by using its reserve, and an empty disk of its size could not.

**Cause.** Leaders keep a nearly full node's limit through a brief absence. But each report of the node's replaces that, and shows nothing of the entries that it has yet to take. So its room is given out again until it has caught up.

**Fix.** A leader remembers a voter's room, and its own, from the last report before the voter lagged. Once caught up, the voter will have lost as much as the leader has since.
What its latest report doesn't show of that, it still lacks, and puts wait for that much room too. So nothing counts twice, and overwrites count for nothing.

**Tried first, and undone.** A lagging voter's reports no longer reset what its leader had lost. That counted twice what the voter had taken meanwhile, and so held up puts that fitted,
[even far from its limit](catch-up-of-new-keys-is-overestimated.md).

**What is left.** Only a node that leads one of the voter's ranges sees it lag. One that begins to lead during the catch-up starts from the voter's last report.

**Test.** `a_nearly_full_node_that_restarts_is_sent_no_more_than_it_can_hold` was an expected failure. It holds the node's entries back, to widen that time.
