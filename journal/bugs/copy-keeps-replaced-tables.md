# A catch-up took the index past the node's capacity

**Found by** a later check of the core.

**How it showed.** A node of 64 MiB came back to 10,000 keys with long attributes. It peaked at 72 to 95 MiB, and on a file system of its own it spent the whole reserve.

**Cause.** A copy compared its keys on a snapshot of the index, and kept that while it waited for room. The merge that should have made the room then wrote all tables
again, and none of the old ones could go.

**Fix.** It drops the snapshot before it waits. So do the removal of orphans and two steps of a purge, which had the same mistake.

**Cost.** None.

**Test.** `a_copy_that_waits_for_a_merge_keeps_no_tables_that_were_replaced`.
