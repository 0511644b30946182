# The first point of a new cluster got 410

**Found by** two tests of real nodes on a busy machine, before any release had points.

**How it showed.** A scan of a cluster that had just been founded gave a point, and the next scan since that got `point_gone`.

**Cause.** A range has no stamps until its first entry of format 5, so a scan has it log one. The scan waited half a second for that, and then went on with a point that is behind every horizon.
The nodes' logs fit a slow first sync, but don't prove it. A story with such a sync fails in the same way.

**Fix.** For such a range, a scan tries for 3 s. After that it still goes on, since reads must work where no write does.

**Test.** `the_first_point_of_a_range_is_good_though_its_disks_stall_just_then`.
