# An import that is not marked as bulk slows other writes (open)

**Found by** an import with 256 puts at a time, beside others at half of the cluster's capacity. Their p99 went from 7 ms to about 2 s. Release 0.4.0 has it too.

**Cause.** The leader's line is fair, but the disks' and the followers' queues are first come, first served, and only bulk work is kept from filling them.
With no access key of its own, the import also shares a line with the others' writes to the same range, and those can be refused with it. So 2 of 12,593 of the others' saves failed, after 10 s of retries. That is new: the same trial failed none on 0.4.0.

**What was tried** is in [the scheduler's entry](../scheduler.md#neighbours).

**Test.** `an_import_that_is_not_marked_as_bulk_gives_way_once_it_has_slowed_others` is expected to fail.
