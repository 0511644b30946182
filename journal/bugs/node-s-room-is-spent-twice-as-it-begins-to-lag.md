# A nearly full node that began to lag was sent more than it could hold

**Found by** the simulator (seed 9001924 of `dfaa8a9a`, and 9510573 and 9517674 of release 0.7.0).

**How it showed.** The smallest of three nodes fell behind. In the end it was full, and lacked up to 98 values that the other two had.

**Cause.** [An earlier fix](restarted-node-s-room-is-spent-twice.md) counts what a voter lacks from its last report before it *lagged*. But it lagged only once it was 1.5 s behind, and only for
the leader of that range. Until then each report gave its room out again, and a new leader began from a report that was megabytes behind.

**Fix.** A report says whether it leaves entries out: some wait for the disk, or a heartbeat has named a commit that a voter lacks. No node takes such a report as its starting point.
A follower hears of its lag up to a heartbeat late, so the count begins one report earlier.

**Not chosen.** A report could name its last entry in each range, or heartbeats could carry the bytes that a follower lacks. The first is thousands of numbers in each pong. The second counts
every overwrite, so a lagging node with plenty of room would stop saves.

**A wrong guess** that was half right: a story with a change of leader had failed, but so had its control, and we dropped that cause.

**Cost.** While a nearly full node lags, its room counts as less by up to 0.3 s of puts. Release 0.7.0 doesn't send the flag.

**Tests.** `a_nearly_full_node_that_begins_to_lag_is_sent_no_more_than_it_can_hold` and `a_new_leader_sends_a_nearly_full_node_that_lags_no_more_than_it_can_hold`.
