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

## It came back at a higher rate

**How it showed.** At 7,700 keyed puts a second the follower was still behind after 90 s. Four runs at 5,200 to 7,000 caught up in 3 s.

**Cause.** On a small node the notes hold about 70,000 receipts. Over 7,000 a second, that is less than the 10 s of absence, so the copy listed all 480,000. On a busy
machine that took longer than the notes reach back, and each further copy was larger. This follows from the figures. We have not seen the failure again.

**Fix.** The rejected option is now the second choice. If the names are forgotten, but no entry since has changed a receipt, the leader reads all and sends those of
later entries. So the follower stores only what it lacks.

**Limit.** Reading them all must take less time than the notes reach back. A copy across a round of ageing still lists all, once.

**Test.** The same story, with too little memory for the names.
