# Rows took the room that an empty disk would need

**Found by** a check of this round's fixes, in its part on the core, and then by the simulator's runs on full disks.

**How it showed.** Copies filled a cluster, and 50,000 keys were then moved to longer names. A replaced disk of the same size never became whole. Without any shared values, copies of long rows did the same.

**Cause.** Rows were judged by the room that the index could get: all free blocks, and most of its reserve. That overlooked the blobs that keys share here and not on a new disk. And repairs stop well before that reserve.

**Fix.** The room for rows leaves out what is shared. What a copy, a longer name or a kept source adds for good may go only a little beyond where puts stop, and not as far as repairs.

**What failed.** The first half alone passed that check's script, and not the story.

**Since then,** [delete markers](markers-outgrow-an-empty-disk.md) are charged too.

**Cost.** On a full cluster such batches get 507 sooner. `moves_that_keep_long_rows_leave_room_for_checkpoints` now sends the same moves in batches of four, as none of eight fits.

**Tests.** `long_rows_leave_the_room_that_an_empty_disk_needs_for_shared_values`.
