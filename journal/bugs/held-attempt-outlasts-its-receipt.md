# An attempt that was held for minutes outlasted its receipt

**Found by** the round's opening check of what the manual and the journal admit.

**How it showed.** An attempt that was dated 9 minutes ahead applied again after 11.5. So did a retry of boto3 that was sent after 188 s, and held for 285.

**Cause.** Dates were checked only for their age. And an SDK dates each attempt anew, while a first attempt's receipt lasted only 335 s.

**Fix.** The HTTP API refuses a date that is over 10 s ahead, and tells the time. S3 refuses one over five minutes ahead, and all its receipts last 1,005 s. That covers five minutes each of a fast clock, of retries and of holding.

**Cost.** S3's receipts take about 2.3 times the room in the index, by their lifetimes. A client with a fast clock gets one refusal.

**Tests.** `a_keyed_write_that_is_dated_ahead_is_refused`, `an_attempt_that_could_outlast_its_receipt_by_a_fast_clock_is_refused` and `the_receipt_of_any_attempt_lasts_long`. The last replaces a test which asserted that the first attempt applied twice.
