# After `recover`, that day's range bounds outlived every purge

**Found by** the second check of the operator's tools.

**How it showed.** All keys were deleted, and all ranges had merged. `purge` listed no bounds, and every index had the deleted folder's name.

**Cause.** Each node keeps a descriptor of each recovered range, to tell nodes that return. None was ever removed.

**Fix.** A purge replaces each with the current descriptors that cover it. They are of the same era or a later one, so they tell as much, and their
bounds are those that `purge` lists.

**Rejected.** Joining neighbours into one descriptor: no range ever had it, and as a route it could displace real ones.

**Cost.** None.

**Test.** `the_bounds_that_ranges_had_at_a_recovery_go_once_they_have_merged`.
