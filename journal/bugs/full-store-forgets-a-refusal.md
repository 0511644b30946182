# A keyed S3 write that a full store had refused applied when it was repeated

**Found by** reading, while [refusals were made to last](refused-copy-applies-when-repeated.md).

**How it showed.** On a full store a keyed copy got 404, or a conditional put or delete 412. Room came back, the object changed, and the repeat applied.

**Cause.** A refusal is kept by a put that can't apply. When that got 507, the client was given the refusal all the same.

**Fix.** No refusal is given that was not kept. A put, a copy or a completion gets the 507, as through the HTTP API, and a client expects a repeat of that to apply.
Deletes must work on a full store, so a refused one uses up all its 16 rounds, each with a delete that can't apply.

**Rejected.** Keeping every refusal with deletes. They have no body to name the error, so each repeat would look for nine marks, for a call that had no room anyway.

**Cost.** On a full cluster, 507 for 404, 412 or 400 on those calls; and 16 receipts for a refused delete, in place of one.

**Tests.** `a_full_store_gives_no_refusal_that_it_cannot_keep`, and `a_refusal_is_kept_on_a_full_store`. As an expected failure, that one wanted 404 twice for a copy.
It now wants that of a delete, and the copy is in the other.
