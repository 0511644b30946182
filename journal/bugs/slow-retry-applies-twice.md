# A retry with a slow body applied twice

**Found by** the round's opening checks of S3 and of the clients.

**How it showed.** A put's answer was lost, and another client replaced the object. The retry reached a node at once, took 18 minutes over
its body, and brought the old bytes back.

**Cause.** The receipt was looked up only at the commit, and had expired by then.

**Fix.** While the body of a keyed put, patch, copy or part is arriving, the request reads its receipt every 10 s, and keeps what it finds.
If no read has succeeded in the first 35 s, or for five minutes after that, a receipt may have gone unseen, and the request gets 503.

**Rejected.** One look at the start: the other attempt may be the one that commits later.

**Cost.** A read every 10 s for each slow keyed body. Such an upload no longer sits out an outage of its range of over five minutes.

**Tests.** `a_body_that_outlasts_a_receipt_does_not_undo_a_later_write` and `a_slow_body_is_refused_if_a_receipt_may_have_gone_unseen`.
