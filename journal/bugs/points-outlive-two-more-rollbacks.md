# Points outlived two more kinds of rollback

**Found by** reading [the fix for fast clocks](fast-clock-hides-a-rollback.md), and shown in the simulator. In both, the reader kept the undone writes.

| History | Cause | Fix |
|---|---|---|
| A fast clock dates the point. After the rollback all nodes stop again, and the ranges merge | Each range ended its skip at a slightly different stamp. The merge dropped one end, and then took every earlier end for its own | Nodes agree on a random number for each run, which is the low bits of every such end. Ends that have the same, and are within 10 s, count as one |
| A range's disks go back and are vouched for, while another node runs throughout | The cluster's uptime went on, so the range skipped nothing | A vouch begins a new run, at the start of that node's process. Pongs spread it |

**Rejected.** To have only the vouched node skip. Another may lead, or it may restart before an idle range logs an entry.

**It brought a needless 410** (seed 2103007). One merge dropped a point's end for an earlier one of the same stop, and a second merge dropped that too. A dropped end now stands for its stop as well.

**Tests.** `a_merge_after_another_stop_revives_no_point_that_a_fast_clock_had_dated` and `a_vouch_for_old_disks_ends_the_points_that_saw_what_they_lack_though_a_node_ran_throughout`, both seen to fail.

**Cost.** 5 to 13 bytes in a pong. A vouch counts among the four stops that end a point.

A merge still hid all earlier ends if two leaders had logged their skips before their nodes agreed on the number, or if only one of the ranges had the skip. A dropped end now stands only for its own stop: `a_skip_that_a_merge_has_dropped_stands_for_no_earlier_one_of_an_undone_run`.
A range remembers only the last that it has dropped, so two such merges can end a good point. To keep them all would change what a merge applies.
At first that held for the skips of a forced recovery too, which differ from range to range, and ended new points (seeds 2686 and 2719). Those still pass up to the last dropped end.

**Not covered.** A range whose disks all go back with no proof and no vouch, beside a node that runs on, [can't tell that from reboots](../limits.md).
