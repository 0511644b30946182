# A conditional S3 write that a proxy sent again was refused, though it had applied

**Found by** the round's opening check of what the code assumes of other software.

**How it showed.** Behind nginx, an answer was lost and nginx sent the request to the next node. boto3 got 412 on its only attempt, read
again, and counted one increment twice.

**Cause.** A request that said `attempt=1` was refused without a look for its receipt. That header counts only the SDK's own loop.

**Fix.** Every keyed write whose condition fails goes to the store, on a condition that can't hold, and so meets its receipt.

**Rejected.** Reading the receipt instead. That is cheaper, but a replica of 0.3.0 can't answer it, so retries would get 412 during an
upgrade.

**Cost.** A 412 for `If-Match` costs a write, as one for `If-None-Match: *` always has.

**Tests.** `a_first_attempt_that_a_proxy_sends_again_gets_the_first_answer`.
