# A new range's first point got 410 if its leader changed just then

**Found by** telling every story with [the trial's spacing of batches](../rooflines.md), which had once failed four stories that nobody traced.

**How it showed.** `the_first_point_of_a_range_is_good_though_its_disks_stall_just_then` got `PointGone`. With no such spacing, its seed 7 did too.

**Cause.** A scan asks the leader of a range with no stamps to log an entry. A node that has just handed the range over finds nothing to do, and says that it is done. The scan then took a point with no stamp.

**Fix.** The scan looks at its new snapshot, and asks again while a range has no stamps, within the same 3 s.

**Cost.** None once a range has had a write.

**Test.** `the_first_point_of_a_range_is_good_though_its_leader_changes_just_then`, seen to fail. Both stories pass from 400 seeds.
