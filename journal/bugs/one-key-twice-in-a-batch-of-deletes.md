# `DeleteObjects` judged an entry by another's ETag

**Found by** reading, in a check of S3. A test then showed it.

**How it showed.** A call named one key twice, with a wrong ETag and with the right one. Both entries got `PreconditionFailed`.

**Cause.** The entries of one key share the call's receipt, so the second passed for a repeat of the first.

**Fix.** Such a call gets 400, and deletes nothing. Entries that are alike still share one delete.

**Cost.** None.

**Test.** `a_batch_of_deletes_judges_no_entry_by_the_etag_of_another`, seen to fail.
