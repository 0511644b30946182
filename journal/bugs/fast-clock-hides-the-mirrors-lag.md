# One fast clock at the target made the mirror's lag read 0

**Found by** a check of the operator's tools under faults, in release 0.5.0.

**How it showed.** The mirror had been dead for 20 s, and `--status` and `--promote` said 0.0 s.

**Cause.** The lag was the difference between two nodes' times of day, which may be a minute apart.

**Fix.** From format 6, notes go by the cluster's time, which the nodes share and which doesn't go back. A leap of it makes the lag too long until the next pass.

**Test.** `the_time_by_which_a_mirror_s_lag_goes_is_the_same_at_a_node_with_a_fast_clock`.
