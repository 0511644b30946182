# A backup of a prefix needed the system range

**Found by** a test of the fix for [torn backups](backup-of-a-standby-may-be-torn.md), before its release.

**Cause.** The node read the rules afresh, to find the copies.

**Fix.** If it can't, it goes by the latest that any node in reach has. No copy begins or ends while the system range is down.

It first went by its own alone. A node that alone was cut off from the system range then missed a restore that began, and its backup could have only some of that.
But a leader takes a copy's rows only once it has the rules with the lock, and the backup reaches the prefix's leaders.

**Left.** It takes a further fault during the install: no node that answers within a second has the lock. Either the leaders that took the rows have gone and the others are cut off too,
or all have restarted while the system range is down. A refusal unless half of the table's vouchers answer would close the first, but stop the backup of a plain prefix in the second.
The full fix is for each range to give its noted serial of the rules with the cut, and for the answer about seals to name the serial that it went by. A cut with a later one would not count.
The rules that a node has saved would then have to stand in after a restart, as they do for writes.

**Tests.** `a_backup_learns_that_no_copy_is_installing_while_the_system_range_is_down`, `a_backup_learns_of_a_new_copy_through_a_node_that_alone_is_cut_off_from_the_system_range`.
