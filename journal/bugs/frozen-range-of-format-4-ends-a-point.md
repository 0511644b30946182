# A merge that had begun in format 4 ended a point

**Found by** the simulator's check that each 410 has a cause (seeds 2112218 and 3014623).

**Cause.** [The earlier fix](merge-ends-a-point-after-format-4.md) works in a range's first stamped entry. A range that froze just before the upgrade ended has none. The merged range then counted as not covering format 4, and ended all its points.

**Fix.** In format 6, the entry that absorbs such a range brings what its first would have brought.

**The check** excused any point with a zero stamp in such a run. The manual does so only after the scan has tried for 3 s, and now the check does too.

**Test.** `a_point_from_just_after_format_4_outlasts_a_merge_with_a_range_that_froze_before`, seen to fail. The fix costs nothing.
