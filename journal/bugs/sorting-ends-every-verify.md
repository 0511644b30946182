# Sorting ended every `verify` on a nearly full node

**Found by** the simulator (seed 9508660 of release 0.7.0).

**How it showed.** With no load, the check's snapshot was ended 19 times.

**Cause.** A snapshot keeps the old copy of a blob that moves. Cleanup looked only at what was pinned already, and one step pinned 122,880 bytes of an allowed 48,420.

**Fix.** Sorting asks whether the open snapshots can bear a step, by the limit that ends them: before it searches, and again before it writes. It goes ahead only if a put waits.

**What stays.** Joining doesn't ask. It makes room for puts and soon ends, and overlapping scans could hold it up for ever.

**Test.** `sorting_waits_for_a_snapshot_that_could_not_bear_a_step`.
