# A large conditional put voided itself

**Found by** the round's opening check of the record of requests.

**How it showed.** boto3's retry of an applied `If-Match` put of 17 MiB got 503 every time, and so did a keyed one whose condition failed.

**Cause.** S3 asked for the receipt with `Condition::never()`, which a leader takes for a flush. That voided the put's own guard, at each
try.

**Fix.** It names a version that no write has, as the HTTP API does.

**Rejected.** Giving a flush a mark of its own, which leaders of 0.3.0 would not know.

**Cost.** None.

**Tests.** `a_large_put_whose_condition_fails_is_refused_like_a_small_one`. The store in memory now refuses a guarded put on that condition,
as a leader does.
