# `status --check` passed while the loss of a zone would stop ranges

**Found by** the second check of the operator's tools.

**How it showed.** A zone's restart outlasted `repair.after`, so its replicas were rebuilt in the other two. `status --check` passed as soon as it was
back. The next zone was stopped, as the manual allows, and a sixth of the gets failed.

**The cause.** The status ignored zones, and ranges spread back only one copy at a time.

**The fix.** With three zones or more, the status is `DEGRADED` while any range would lose its majority with one zone. A zone counts even while its nodes are
down, or the check would pass before a restarted zone was back. It stops counting once they are drained.

**What was rejected.** `can-stop --zone`. Scripts that follow the manual would have stayed unsafe.

**The cost.** A cluster that gains its third zone is `DEGRADED` until its ranges have spread, and stays so if that zone is too small for a copy.

**Test.** `a_cluster_of_three_zones_is_healthy_only_if_it_can_lose_any`.
