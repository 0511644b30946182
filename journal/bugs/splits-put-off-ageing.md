# Splits and merges put off the expiry of receipts

**Found by** the case of keyed puts that fill three disks, once the index no longer overfilled them.

**How it showed.** The cluster served gets and deletes, but 450 s after the last put it still refused puts. Its receipts had not expired.

**Cause.** A range's new half, and a merged range, began the wait for ageing afresh. A load makes ranges split, and they merge when it ends.

**Fix.** A new half takes its parent's time, and a merged range the later of the two. No receipt is removed sooner than it would have been
in the range that it came from. A restart, or a copy, still begins the wait afresh, since nothing says when the last round was.

**Cost.** None.

**Test.** `receipts_expire_on_time_though_their_range_splits_and_merges`.
