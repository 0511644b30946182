# A merge ended a point from just after an upgrade from format 4

**Found by** the simulator's check that each 410 has a cause, which then excused such runs.

**Cause.** A range's first stamped entry raised its horizon to its own stamp, since format 4 left no tombstones. A merge passed that on to a neighbour whose points were earlier.

**Fix.** In format 6 that horizon is 1. A point has zero for a range with no stamps, so that ends just those. Mirrors' earlier tickets are now stopped by the fence. The check now excuses only a point with no stamp, which the manual lists (seed 2101535).

**Test.** `a_point_from_just_after_format_4_outlasts_a_merge_with_a_range_that_had_no_stamps_yet`, seen to fail. The fix costs nothing.
