# Puts that waited five minutes in an SDK's queue failed for good

**How it showed.** The JavaScript SDK signed 700 puts at once, and sent them over 50 sockets on a slow link. The last 100 got 403 `RequestTimeTooSkewed`, which it doesn't retry.

**Cause.** A node can't tell such an attempt from [one that a proxy has held](attempt-held-past-its-receipt.md) while a retry was applied and forgotten.

**Fix.** It is still refused. But a first attempt gets 503 `SlowDown`: if its SDK still waits for that answer, it has made no other attempt, and may sign anew. A later attempt keeps its 403,
since the first may have been applied.

**Wrong guess.** `RequestTimeout` looked right. But the SDK has 500 tokens for retries, and that code takes 14, so only 35 calls would be retried. `SlowDown` takes 5.

That lasts for 100 calls in a row, and then the tokens run out. So in format 5 the receipts of retries last over 15 minutes, which costs little, since retries are rare.
A first attempt is then taken for as long as its signature holds, where no copy of it can exist: from that SDK on Node.js, and through no HTTP proxy.

**What stays open.** Behind an HTTP proxy, which may send an attempt twice, only the 100 retries help.

**Tests.** `only_a_first_attempt_that_has_waited_too_long_is_told_to_sign_anew`, and `a_first_attempt_that_queued_in_the_javascript_sdk_is_taken_unless_its_retry_was`.
