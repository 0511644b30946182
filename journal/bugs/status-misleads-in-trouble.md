# `status` misled in three kinds of trouble

**Found by** running it during outages.

| It said | Cause | Now |
|---|---|---|
| "0 keys, 0 B" for a million keys, just below its advice on `recover` | Only leaders report sizes, and a range that had none since placement began counted as empty | Such ranges are `ranges_uncounted`, and the totals are "unknown" or "at least" |
| That a dead node had replicas which had only been on their way to it | Learners counted as replicas | They are `copies_cut_short`. `node forget` still waits for them to be dropped |
| "Delete keys", when the file system had no inode left | Both give `ENOSPC` | The node reports its inodes. Deleting keys seldom frees a file |

**Tests.** `ranges_that_no_leader_has_reported_are_said_to_be_uncounted`, `ranges_that_cannot_be_counted_are_not_called_empty`,
`copies_on_their_way_to_a_dead_node_are_not_its_replicas` and `a_lack_of_inodes_is_no_reason_to_delete_keys`.
