# A date condition missed a put that followed a delete

**Found by** the check of the fixes to requests.

**How it showed.** After an edit, a read, a delete and a put in one second, the `Last-Modified` that was read gave 304, and a resumed range
came from the new value. With a leader 1.7 s slow, a put with `If-Unmodified-Since` overwrote an acknowledged one.

**Cause.** A put of an absent key [was dated](date-conditions-miss-a-write.md) as replacing nothing. The leader remembered only its own puts,
and only for their second.

**Fix.** Every replica remembers the date of each value that it deletes, alone or by prefix, for 15 s and until that date has passed. A put of the key counts as
replacing that value. Past 50,000 keys it keeps only the dates that have not passed, and gives every new key the margin of 15 s.

**Rejected.** Noting edits beside the puts mends only the first case. Giving every new object the margin would deny 304 to a date a second
after any upload.

**Cost.** An insert into a small table for each delete, and a look at it for each put of an absent key.

**Since then.** The table alone [did not outlast a restart or a copy](dates-forgotten-by-a-new-leader.md).

**Tests.** The stories `the_date_of_an_edit_does_not_hold_for_a_put_after_a_delete`,
`a_put_after_a_delete_allows_for_a_clock_that_is_a_little_slow`, `a_put_after_a_delete_of_its_prefix_allows_for_a_clock_that_is_a_little_slow` and
`a_deleted_value_of_a_fast_clock_is_remembered_after_its_leader_has_died`.
