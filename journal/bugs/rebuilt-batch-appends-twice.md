# A batch that was built anew appended twice

**Found by** the round's opening check of what the manual and the journal admit.

**How it showed.** A retry under the same idempotency key had another name for one of its keys. It got 200, and appended to the ledger again.

**Cause.** A batch's one receipt was filed under its greatest key.

**Fix.** The front end first leaves a receipt with the batch's digest under each other key that it changes. Leaving those as the keys are locked would save a round of syncs, but needs a new format, and entries that make many receipts. An idempotency key that begins with `same-body-` skips this. Our clients' own do, as they never build a body anew.

**Cost.** A batch with the program's own idempotency key takes one more round of syncs for each 256 keys, and a receipt for each. A changed retry gets 422 even if the first attempt did not apply.

**Tests.** `a_batch_that_is_built_anew_under_its_idempotency_key_changes_no_key_twice`.
