# The status was healthy as a node that was far behind got its votes back

**Found by** a story that times a catch-up. In one seed of four it ended after 2 s, where the disk needed 40.

**Cause.** For 3 s after a planned change, a range that was sound needs no new word from its leader. A range counted as sound if no *voter* lagged, and a suspended
member is no voter. So giving that its vote back looked like a planned change of a sound range. `can-stop` was not affected, since it takes only the leader's word.

**Fix.** A suspended member that lags counts too.

**Test.** `a_catch_up_from_the_log_is_estimated_to_a_factor_of_two` fails if the cluster is healthy before the disk can have written all.
