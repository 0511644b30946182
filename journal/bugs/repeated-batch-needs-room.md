# The repeat of a batch with a large put got 507

**Found by** trying batches on a full cluster, before any release had them.

**How it showed.** A batch with a put of over 16 MiB was applied. Its repeat under the same idempotency key got 507 in place of the first answer.

**Cause.** The front end stored the put's pieces before anything looked for the receipt. A put by itself looks first.

**Fix.** So does a batch, before each large value.

**Test.** `a_repeated_batch_with_a_large_put_gets_its_first_answer_from_a_full_store`.
