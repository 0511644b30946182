# A nearly full node that begins to lag is sent more than it can hold

**Open.** Found by the simulator (seed 9001924 of `dfaa8a9a`, `not verified`). The smallest of three nodes moved values to its drives more slowly than they came, and fell behind.
In the end it was full, and lacked nine values, even after twenty others were deleted. The other two had them all.

**Cause, by reading.** [An earlier fix](restarted-node-s-room-is-spent-twice.md) counts what a voter lacks from its last report before it *lagged*. But a voter lags only once it is 1.5 s behind.
Until then each of its reports replaces the last, and shows nothing of the entries that it has yet to take. So its room is given out again at each tick.

**A wrong guess.** The busy range got another leader near the end, and that fix had left new leaders out. A story with a change of leader failed, but so did its control without one: by 24 values.

**Not tried.** To count from the last report at which the voter was at most two heartbeats behind would narrow this to 0.4 s. To close it, a report must say which entries it has seen.

**Test.** `a_nearly_full_node_that_begins_to_lag_is_sent_no_more_than_it_can_hold` is an expected failure.
