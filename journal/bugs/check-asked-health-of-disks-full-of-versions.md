# The simulator demanded health of disks that were full of versions

**Found by** seeds 2106777 and 3015126 (`not healthy`).

**Cause.** The client that destroys old versions fell behind during the faults, and stops with the load. 3.1 MB of kept versions filled disks of 4 MiB, and `status` rightly said so.
The run's operator made room only below half of what `status` calls full, and only by deletes, which free nothing under such a rule.

**Fix.** If a cluster is still unhealthy and full after 20 s, the operator reads and checks the past versions, and destroys them. It must then be healthy as before.

**Test.** `a_cluster_that_is_full_of_versions_says_so_and_is_healthy_once_the_run_s_end_has_destroyed_them`, seen to fail. The seeds had taken other courses by then.
