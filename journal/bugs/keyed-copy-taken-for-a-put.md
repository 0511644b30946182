# A keyed copy got 200 and was not made, after a put with its key

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** A job gave one `Idempotency-Key` to a put of an object and to a copy onto it. The copy got 200 and wrote nothing, or 504, or after a delete 422.

**Cause.** To [know a repeat across the end of an upgrade](upgrade-lets-s3-retry-apply-twice.md), a copy went under its bare key if that had any receipt.
Puts and deletes always leave theirs there.

**Fix.** Only a receipt with a body and no digest counts. Those are from before format 4.

**Rejected.** Looking only for some minutes after the format rose: a node that restarts doesn't know when that was.

**Cost.** None. A put from before `finish-upgrade` is still taken for such a copy while its receipt lasts, as in 0.3.0.

**Test.** `a_copy_is_no_repeat_of_a_put_or_a_delete_that_had_its_key` in `crates/s3/tests/wire/outlooks.rs`.
