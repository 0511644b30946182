# A backup of a prefix needed the system range

**Found by** a test of the fix for [torn backups](backup-of-a-standby-may-be-torn.md), before its release.

**Cause.** The node read the rules afresh, to find the copies.

| Fix, for when it can't | Why not, or why |
|---|---|
| Go by the node's own copy | A node that alone was cut off from the system range missed a restore that began, and its backup could have only some of that |
| Go by the latest that any node in reach has | So could one after a further fault: the leaders that took the rows had gone, or all nodes had restarted |
| Refuse unless half of the table's vouchers answer | It stops the backup of a plain prefix after such a restart |
| Each range gives its noted serial with the cut, and the answer about seals names its own | Sound, but each kind of cut and each reader has to carry it |
| **Ask the prefix's ranges** | Chosen: `Request::Copies`. Each leader confirms a read, and answers only if its rules have every change that its range has noted. The latest counts |

A range notes a lock before it takes any of the copy's rows. So the answer after a cut has each copy whose rows that cut has met, or the raised number of its promotion. After a restart a leader's saved rules stand in,
as they do for writes. One that has none refuses, and so does the backup. It costs a call for each range of the prefix, and only while the system range is out of reach.

**Tests.** `a_backup_learns_that_no_copy_is_installing_while_the_system_range_is_down`, `a_backup_learns_of_a_new_copy_through_a_node_that_alone_is_cut_off_from_the_system_range`,
`a_backup_learns_of_a_copy_though_all_nodes_have_restarted_while_the_system_range_is_down`.
