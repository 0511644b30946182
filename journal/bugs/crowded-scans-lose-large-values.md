# In a crowd of scans, some lost their large values

**Found by** the check of the fixes to the commands. The [bound on keep-alives](left-scans-filled-memory.md) had caused it.

**How it showed.** After more than 64 paged scans in 70 s on one node, the next got 410 for a large value that was replaced between its pages.
The manual of release 0.3.0 promises every scan its values, if the second page is asked for within 10 s.

**Cause.** A scan that found no permit had no keep-alive at all.

**Fix.** Each cursor names a *cohort*: the ten seconds in which its scan began. A scan without a permit renews its cohort's keep-alive, which covers
all keys and is the same on every node. A cohort gets no members later, so it ends while the crowd goes on. A scan that lasts gets a keep-alive of
its own, and so lets the cohort's end. That one may begin long after a value was replaced, so a collector now asks every scan that has one, however
late it began. Permits now decide only how exact a scan's hold is, and their three kinds have become two.

**Rejected.** A cohort for each node: a scan that goes from node to node would have none that is old enough. A cohort by the scan's serial number:
that says nothing about time. Keeping values from a first page without values: each listing would then write, and no release has promised it.

**Cost.** In such a crowd, the space of every replaced large value comes back after up to 90 s, not 15. A cursor is up to seven characters longer.
A collector of release 0.3.0 still ignores a keep-alive that began late, so during an upgrade a long scan amid a crowd can get 410.

**Tests.** In `large/tests/lives/readers.rs`: `a_scan_amid_an_endless_crowd_keeps_its_values_from_node_to_node_and_then_lets_them_go`,
`a_scan_that_outlasts_its_cohort_keeps_its_own_values_only` and `a_scan_that_joins_its_cohort_after_a_put_keeps_that_value`.
