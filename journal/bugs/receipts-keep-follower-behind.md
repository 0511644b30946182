# Under writes with idempotency keys, a follower never caught up

**Found by** the round's opening check of the core.

**How it showed.** After 10 s away, at 5,000 keyed puts a second, a follower copied its range again and again, and stayed behind.

**Cause.** Even a copy of only the changed keys listed every receipt of the range. That took longer than the leader kept its log.

**Fix.** The record of trimmed entries also has the receipts that they made, and a copy of changes lists only those. Across ageing, a purge or a
split it lists all, since those change or remove receipts. Both sides must offer it, so old nodes list all.

The notes share the memory for changed keys, and take only what those leave. The oldest go first. So even after a full listing, the next copy
is short, as long as that listing took less time than the notes reach back.

**Rejected.** Filtering the leader's receipts by their entry, with no notes: it would still read them all, for longer than the log lasts.

**Cost.** About 130 bytes of that memory for each keyed write, while a member is behind.

**Test.** `a_follower_is_sent_only_the_receipts_that_it_missed_unless_some_have_aged`.
