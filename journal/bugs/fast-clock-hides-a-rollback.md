# A fast clock hid a rollback from readers of changes

**Found by** reading [the fix for rollbacks](point-survives-a-rollback.md), and shown in the simulator.

**How it showed.** The nodes start from their copies with clocks 100 s fast, take writes, and are put back with right clocks. A reader's point from in between got no 410.
It kept the undone writes, and missed all new ones for 100 s.

**Cause.** The undone stamps lay beyond the skip.

**Fix.** A point names the last end of a skip that it has seen. It is refused if none of its ranges has had that end, or if it has a stamp beyond the start of a later skip.
A merge drops ends, so a range keeps the latest that it has dropped.

**Rejected.** To refuse a stamp that is ahead of the cluster's time. A nightly backup comes back when the time has passed it.

**A fix that failed.** A skip first ended at the range's next entry. An idle range's end was then late, and once a merge had dropped it, any earlier end passed. Random runs onto slow clocks showed that in 3 of about 45.
A skip now ends when the cluster resumed.

**Test.** `a_rollback_ends_a_point_that_a_fast_clock_had_dated_beyond_it`, seen to fail.

**Cost.** Ten bytes in a point, and in a merged range's record.

A merge after another stop [revived such points](points-outlive-two-more-rollbacks.md).
