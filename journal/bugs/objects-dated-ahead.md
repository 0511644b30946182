# s5cmd passed over an object that was written twice in a second

**Found by** a later check of the clients.

**How it showed.** Right after two puts of a key, `s5cmd ls`, `cp` and `rm` left it out, and `sync --delete` deleted the mirror's copy. 0.3.0 was right.

**Cause.** [To keep dates apart](date-conditions-miss-a-write.md), the second write was dated in the next second. RFC 9110 (8.8.2.1) forbids a
`Last-Modified` after the answer's `Date`, and s5cmd (`storage/s3.go`) drops what is dated after the first page of its listing came.

**Fix.** One case fewer: the second write is marked as sharing its second, as the third was. So is a new key's, if a start or a copy leaves
open whether it had a value in that second. With right clocks, no write is dated in a later second than its own. A clock that was fast can
still leave dates ahead, and later writes must follow those. So S3's listings show the present in their place.

**Rejected.** Only capping what is shown: an object's date would move, and nodes of 0.3.0 would show it uncapped. Holding the write until the next
second: that is a second's wait for a plain overwrite. A mark nearer the true millisecond: S3 shows whole seconds, and each further mark
spoils the `Last-Modified` of one more in a thousand old values.

**Cost.** The `Last-Modified` of a key's second write in a second never holds for it: 200 for 304, and 412 for `If-Unmodified-Since`.
No date can tell the two apart. A scan shows `.999` for it.

**Tests.** The story `no_write_is_dated_in_a_second_that_has_yet_to_begin`, and `a_listing_shows_no_date_that_is_ahead`. Three tests expected the old
rule. `puts_that_overlap_are_dated_one_after_another` no longer wants two seconds, only that the earlier date fails.
`a_date_that_was_read_holds_only_until_the_next_write` wants 304 for the first write of each second, and no date ahead. boto3's
`test_conditions` waits a second between its puts.

Those changes were needed. If both writes of a second are to have a date that holds for them alone, the second must be dated in the next one. So it is ahead, or
it waits, and a key takes one write a second. The tests still want 200 or 412 for each date that was read before.

The cap on dates in listings [has since been undone](slow-node-lists-new-objects-as-old.md).

**Since then** what stays open here has been [checked, and is a limit](../limits.md) in the manual. Its test is gone.
