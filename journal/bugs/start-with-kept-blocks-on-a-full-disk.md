# A node with a damaged index could not start on a full file system

**Found by** seed 53953 of release 0.3.0.

**How it showed.** Damage replaced three sparse files with files of zeros, which filled the disk. Every start then failed for lack of room
for its checkpoint. The cluster never became healthy again, as one of its nodes stayed down.

**Cause.** A start on a full file system punches out dead blocks first. But it punched none after damage to the index, when any block may be
the last copy of a value, and it came to that step only after rebuilding the index, which takes room too.

**Fix.** It punches first. From files that may hide a value it takes only blocks that it has read and found all zeros, since a hole reads the
same. That also gets back space that was reserved and never written. With this change alone, the seed passes with all its checks.

**Rejected.** Having the simulator count the fault as one that fills the disk. And giving up the kept blocks: a node that has no zeros to
give still waits for room, and keeps them.

**Cost.** Such a start reads dead blocks until it has found enough.

**Tests.** `a_node_with_a_damaged_index_starts_on_a_disk_that_files_of_zeros_have_filled`, and for the kept values,
`a_blob_whose_rows_are_lost_is_not_punched_out_by_a_start_on_a_full_disk`.
