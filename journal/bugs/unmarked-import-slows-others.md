# An import that was not marked as bulk slowed other writes

**Found by** an import with 256 puts at a time, beside others at half of the cluster's capacity. Their p99 went from 7 ms to about 2 s, and a few failed. Release 0.4.0 has it too.

**Cause.** The leader's line was fair, but the disks' and the followers' queues are first come, first served. With no access key of its own, the import also shared a line with the others.

**Fix.** [Rations](../rations.md), from format 5 on. Without access keys, a tenant is a key's name up to its first slash.

**A second cause.** The import's first second put the others into a backlog too, so both counted as hungry from the same tick. Their puts then took 2 s for 12 s.
Now a party that [keeps to its usual rate](../rations.md#habits) is not hungry. `others_that_use_most_of_the_disks_keep_their_speed_from_an_import_s_first_moment` fails without that.

**What is left.** If the others want half of the disks or more, have no such rate yet, and have been hungry for as long as the import, each gets an equal share, and some of the others' writes are refused.
In the simulator that happened at half in one seed of eight, when both begin in the same moment on disks whose speed is not known yet.

**Test.** `an_import_that_is_not_marked_as_bulk_gives_way_once_it_has_slowed_others` failed before, with a looser limit.
