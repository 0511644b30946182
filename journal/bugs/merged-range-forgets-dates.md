# A range that `recover` merged forgot the dates of deleted values

**Found by** reading the fix that has a copy of a range bring those dates along.

**How it showed.** Only in a story. A value was dated by a fast clock and deleted while one node was away. `recover` then merged the copies on that node, and the key's next value
got an earlier date, so `If-Unmodified-Since` with the old value's date held for it.

**Cause.** A merge took the other copies' rows and receipts, but not their nodes' latest dates.

**Fix.** The list of a copy's rows has that date, and the merge notes it as a catch-up does.

**Cost.** An optional field in one reply, which release 0.3.0 neither sends nor reads.

**Test.** `a_merge_brings_the_date_of_a_deleted_value_that_only_other_copies_have_seen`.
