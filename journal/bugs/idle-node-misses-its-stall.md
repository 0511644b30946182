# A node that wrote no log never noticed that its disk had stalled

**Found by** the story `a_drain_ends_though_the_disk_that_it_copies_to_stalls`, which still failed after [the fix](change-under-way-hides-a-fault.md) that it was written for.

**Cause.** Only a batch of the log, or a put that waited for a file, could show a stall. A copy writes neither. So a learner hung in its copy, and told everyone that it was well.

**Fix.** When some job has been the oldest for 1.5 s with no batch synced, the store writes the log's mark as a probe. It is stalled if that takes 1.5 s too.

**Rejected.** A limit on every job's time. A merge of the index may rightly take minutes.

**Test.** That story, seen to fail.

**Cost.** One write of 4 KiB each 1.5 s, on a node with a long job and no other writes.
