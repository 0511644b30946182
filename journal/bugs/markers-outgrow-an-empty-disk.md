# Delete markers took the room that an empty disk would need

**Found by** the simulator's runs on full disks.

**How it showed.** A full cluster deleted long keys under a history rule. A replaced disk of the same size then had no room for the last values.

**Cause.** Such a delete frees nothing, and adds a marker and a tombstone. Those could take all free blocks and half of the index's reserve. Repairs could take neither.

**Fix.** A marker counts as growth, [as a copy's row does](rows-outgrow-an-empty-disk.md). Growth may take 3/16 of the index's reserve, and a node that lacks values may take a quarter for them.
Two kinds of delete still go on, since they lead to more room:

- One that destroys a null version is not charged.
- Where versions expire, each leader may add markers for 1/24 of the log's reserve without room, once in each life of those versions.

**What failed.** With only the log's reserve to grow into, `a_prefix_delete_that_keeps_long_rows_leaves_room_for_checkpoints` was refused. Each step left outdated rows, which counted as lasting.
So the index is now merged once half of the room for growth has gone, and a write waits for that merge. It was still refused just after one, by figures from before it.

**Cost.** On a full cluster, deletes under a history rule get 507 sooner, and a prefix delete 504. Near that point the index is merged more often.

**Tests.** `markers_leave_the_room_that_an_empty_disk_needs`, `expiry_frees_a_cluster_that_has_no_room_for_markers` and `a_delete_that_destroys_a_null_version_needs_no_room_for_its_marker`.
The crowding runs now replace a disk after such deletes too.
