# One date in the future had all new objects dated ahead

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** A restored file was dated ten minutes ahead, or one put met a fast clock. After a restart, every new object got that date, and
`s5cmd cp` copied 1,000 of 3,000 with no error. Release 0.3.0 was right.

**Cause.** After a start or a copy, [the latest date of any value](dates-forgotten-by-a-new-leader.md) stood for every key that had none.
A listing shows each page's present in its place, but s5cmd drops what is dated after the first page.

**Fix.** Only the latest date of a deleted value stands for other keys. One that is still there has its date in its record. The latest of those is
saved too, but says only whether a put must wait for that record. A copy takes it from the items that it adopts.

**Rejected.** Showing the first page's time, carried in the token: s5cmd could then list what it has just copied, and an old token would show
new objects as old. Ignoring the dates that clients give: a follower can't tell them, and a fast clock does the same.

**Cost.** None.

**Since then.** Nor does [one that was deleted](deleted-date-moves-all-others.md).

**Test.** The story `a_value_that_is_dated_ahead_moves_no_other_key_s_date`.
