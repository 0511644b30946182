# Merges made skips that belonged to no stop

**Found by** the check of this round's later fixes, and by a random run. It was in no release.

**How it showed.** After two power cuts of all nodes and some merges, a point got 410, and a mirror kept 20 deleted keys as conflicts.

**Cause.** A skip ended at its range's next entry, so an idle range's first skip overlapped its neighbour's second. A merge kept that overlap as a skip of its own, and beyond four the oldest are joined.

**Fix.** A skip ends when the cluster resumed, which is the same for all ranges.

**Seed 108** had this cause, with the draws of that time. It had two stops, after which its ranges were idle for different times, and a merged range had four skips.
With this change alone, its log is the same up to the 410, and it passes.

**Test.** `merges_of_ranges_that_were_idle_for_different_times_leave_one_skip_for_each_stop`, seen to fail.
