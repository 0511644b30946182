# An idle range forgot that its cluster had started with fast clocks

**Found by** a second reading of [a limit](../limits.md#fast-clocks-that-are-set-back-beside-a-rollback), whose story told another history than its argument.

**How it showed.** All clocks are a minute fast. A put is undone by old copies of all disks, the nodes start, and the clocks are set right later. The undone value's date then passed for the value before.

**Cause.** A range stored the blind span of a stop with its next write. Until then the span's end was the present time less the cluster's uptime, and so went back with the clocks.

**Fix.** After a stop of all nodes, each range's leader logs an empty entry at its first tick. That stores the span. It waits while the clocks that it has read disagree, or one fast clock would put the span's end far ahead.

**A fix that failed.** The first looked only once a second, which the story is too quick for.

**Rejected.** To keep the start's time in each node's memory, and give it to the first write. That needs a new field in entries, and a rolling restart would lose it.

**Cost.** One empty entry for each range, after a stop of all nodes. Such a stop now counts towards the four that [end a point](../../docs/internals/changes.md) in idle ranges too, as the manual says.

**Test.** `an_undone_date_that_is_ahead_of_the_clocks_does_not_hold_for_the_value_before`, which had been expected to fail, and is otherwise unchanged.
