# `can-stop` said YES for a lagging node while another was leaving

**Found by** a later check of the operator's tools, by reading. A story then showed it.

**How it showed.** Of a range's three nodes, one lagged, and one had been told to stop or couldn't reach the third. `can-stop` allowed the
lagging one to stop, which left no majority.

**The cause.** A replica that lags had a rule of its own: it could go if a majority was caught up. That count knew nothing of nodes that are
leaving or apart.

**The fix.** One rule for every replica: without it, some node that stays can lead a majority of caught-up nodes that stay.

**The cost.** None.

**Test.** `a_node_that_lags_may_not_stop_if_the_others_would_make_no_majority`.
