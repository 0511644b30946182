# A batch's keys stayed locked on a full index

**Found by** a check of the core, by reading.

**How it showed.** In a story: the nodes restarted between the commit of a large move and its resolution, with little room. Its keys got 429 for good.

**Cause.** The room for a resolution is promised only in memory. Without that, it waited until all its rows fitted at once.

**Fix.** It then goes one key at a time, and merges make room for the next.

That was not enough for rows that last, such as copies and kept versions: puts took their room after the restart, or once the promise had lapsed after 30 s.
So each second, a replica that is low on room renews the promise from the batch's intents.

**What stays.** If another program takes that room, such rows wait until other keys are deleted.

**Cost.** On a nearly full cluster, a batch whose home has no majority keeps its room from puts until that is back.

**Tests.** `a_batch_whose_room_has_gone_with_a_restart_still_unlocks_its_keys` and `puts_take_none_of_the_room_of_batches_that_wait_through_a_restart`.
