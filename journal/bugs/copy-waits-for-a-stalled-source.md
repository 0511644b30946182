# A copy waited 15 s for a source whose disk had stalled

**Found by** seed 9517780 of release 0.7.0.

**How it showed.** A node that had missed a split began to copy from a leader whose disk then stalled. Two ranges with two sound nodes refused writes for 15 s.

**Cause.** `list_remaining_rows` waited for its disk with no guard, and a range has one copy at a time.

**Fix.** [Every read ends at a stall](../waits.md), so the source refuses, and the copy begins again from the next leader.

**Cost.** None.

**Test.** `a_copy_after_a_missed_split_does_not_wait_for_a_source_whose_disk_stalls`, which took 15.8 s before the fix.
