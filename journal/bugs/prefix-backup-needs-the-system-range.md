# A backup of a prefix needed the system range

**Found by** a test of the fix for [torn backups](backup-of-a-standby-may-be-torn.md), before its release.

**Cause.** The node read the rules afresh, to find the copies.

**Fix.** If it can't, it goes by those that it has. No copy begins or ends while the system range is down.

**Left.** A node that alone is cut off from the system range, and still reaches the prefix, may miss a restore that begins just then. The backup may then have only some of its keys.

**Test.** `a_backup_learns_that_no_copy_is_installing_while_the_system_range_is_down`.
