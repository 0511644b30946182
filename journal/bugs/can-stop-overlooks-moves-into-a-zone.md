# `can-stop --zone` overlooks the moves that are under way into that zone

**Found by** the round's last check of the operator's tools.

**How it showed.** Zone c of three was being drained, and six ranges were moving. `can-stop --zone a` said YES, and that zone's two nodes got SIGTERM at once. When they had stopped, 10 of 20 ranges were unavailable, each waiting for those two. Nothing was lost. It first showed after a change of a node's `zone` had left two zones.

**Cause.** `Census::count` (`placement/src/status.rs`) judges each range by its present voters. It ignores the learner that is about to get a vote, and the moves that a drain has yet to begin. Those moves also go on while the nodes stop, for up to 6.5 s behind a balancer.

**Open.** `cases/can-stop-overlooks-moves-into-a-zone.py` shows it. The answer has to hold for the members that each range is moving to, and no move may give a vote to a node that is stopping.
