# A node that was starting took every point for another cluster's

**Found by** readers that asked while nodes were killed and started, before any release had points.

**How it showed.** A point that was a second old got 410, twice for each restart, and 200 a moment later.

**Cause.** A point names its cluster, and a node listens before it has read its cluster's id. The scan was meant to wait for the node, and did so if the format was
not yet 5. But until a node runs, its front ends take the newest format for the active one.

**Fix.** It waits while the id is unknown. The same guess would have given a scan 503 in format 4, so the node now decides whether a scan gets a point.

**Test.** `a_node_that_is_still_starting_takes_a_point_and_gives_a_good_one`.
