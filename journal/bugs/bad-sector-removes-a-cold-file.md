# One bad sector made a node remove a cold file with intact values

**Found by** a tester, minutes after [the fix for old drives](old-drive-leaves-no-room-for-its-repair.md) came in. No release had it.

**Cause.** That fix removes a file in which every live blob has failed. But neighbours are read as one region, so a bad sector fails them all, even if it lies in a dead value.

**Fix.** Only a wrong checksum, or the file's end, proves a blob absent. Such a file goes only once no blob can leave the flash, and never on a node with no peers.

**Tests.** `no_file_is_removed_for_reads_that_fail`, `a_node_with_no_peers_removes_no_file_that_has_damaged_values`.
