# `recover` merged receipts into an index with no room for them

**Found by** reading the fix that has a merge's rows wait for room.

**How it showed.** Only in a story. A node with a small disk had missed 2,000 deletes with idempotency keys. A merge on it added all their receipts, and no checkpoint fitted any more.

**Cause.** The other copies' receipts wait in memory, and enter the index in the step that refounds the range. Nothing looked at its room.

**Fix.** The merge first adds up those that are new here. It waits 3 s for that much room, and is then refused as for rows and values. A few always fit, so that a short index doesn't stop a merge that brings next to nothing.

**Cost.** Such a merge needs more capacity on its node.

**Test.** `a_merge_of_copies_is_refused_before_their_receipts_fill_the_disk` in `cleanup/index_room.rs`.
