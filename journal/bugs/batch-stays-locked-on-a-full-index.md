# A batch's keys stayed locked on a full index

**Found by** a check of the core, by reading.

**How it showed.** In a story: the nodes restarted between the commit of a large move and its resolution, with little room. Its keys got 429 for good.

**Cause.** The room for a resolution is promised only in memory. Without that, it waited until all its rows fitted at once.

**Fix.** It then goes one key at a time, and merges make room for the next.

**Left.** If the rows last, as under a history rule, the rest still waits until other keys are deleted.

**Test.** `a_batch_whose_room_has_gone_with_a_restart_still_unlocks_its_keys`.
