# A mirror marked one date in a thousand as shared

**How it showed.** Now and then a test found two sites with the same keys and versions, and unequal scans. `If-Modified-Since` would have sent such a value needlessly.

**Cause.** Format 4 marks a date that an earlier value may have had by the milliseconds 999. So a given date with those counted as shared, though a mirror says exactly whether it is.

**The fix.** That rule passes over a mirror's writes.

**Test.** `a_date_whose_milliseconds_would_mark_it_as_shared_in_format_4_stays_unshared`.
