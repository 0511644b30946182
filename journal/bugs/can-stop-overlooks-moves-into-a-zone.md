# `can-stop --zone` overlooks the moves that are under way into that zone

**Found by** the round's last check of the operator's tools.

**How it showed.** Zone c of three was being drained, and six ranges were moving. `can-stop --zone a` said YES, and that zone's two nodes got SIGTERM at once. When they had stopped, 10 of 20 ranges were unavailable, each waiting for those two. Nothing was lost. It first showed after a change of a node's `zone` had left two zones.

**Cause.** `Census::count` (`placement/src/status.rs`) judges each range by its present voters. It ignores the learner that is about to get a vote, and the moves that a drain has yet to begin. Those moves also go on while the nodes stop, for up to 6.5 s behind a balancer.

**Fix.** A zone's verdict counts a voter as gone with it if a learner there is to replace that, or if that is being drained and too few zones are left.

**Tests.** `no_zone_may_stop_while_a_drain_may_give_it_a_second_replica`.
