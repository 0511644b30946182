# A range could miss a stop of all nodes

**Found by** `a_merge_after_another_stop_revives_no_point_that_a_fast_clock_had_dated`, once another change had shifted its schedule. A point that a rollback had undone was accepted.

**Cause.** A range knows of a stop if the cluster's present run began after its last stamp. A node starts at the time of day, or at the time in its log if that is later, and the log gets the time once a second.
With clocks a little slow, the run seemed to begin some milliseconds before one range's last entry. That range stored no skip, its neighbour did, and their merge then let any earlier skip pass.
It would have stored no blind span either.

**Fix.** A node's time begins after its disk's last entry. The cluster's time has been there, so no running peer leaps for it.
