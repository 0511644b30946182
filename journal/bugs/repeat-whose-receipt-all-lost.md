# A repeat applied twice if every copy had lost its receipt

**Found by** the fix of [repeats after `recover`](repeats-after-recover.md), which left it open.

**How it showed.** Damage took an idempotency key's outcome from every index, or from the only one, and `recover` merged the copies. A repeat then
applied again, and undid a later put.

**Cause.** The merged range didn't know that receipts were missing, so it took the repeat for a first attempt.

**Fix.** A start that finds receipts lost notes the time. A merge gives the range the latest such time of any copy, as a *caveat*. Until a receipt's life has
passed since then, the leader refuses each write that has an idempotency key and no receipt. So it does for a prefix delete's step, and a question for a receipt.
The caveat is filed as an anonymous receipt, so copies, splits and ageing needed no change. Applying never reads it, so old and new nodes agree.

| Other option | Verdict |
|---|---|
| Only if every copy has lost receipts | A copy that lags has lost none, and still lacks the one that matters |
| Refuse after any merge, until ageing removes the caveat | It needs no clock, but stops most clients' writes for up to 11 minutes, even if the damage was a day ago |
| Have `recover` wait | Reads would wait too |

**What stays open.** A repeat that is in the log already, from the 30 s before the damage, applies when that is replayed. The leader could keep repeats out of the log, but
only by a lookup before each put. A leader of release 0.3.0 ignores the caveat, and a clock that is minutes wrong ends it early.

**Cost.** Such a range refuses those writes for what is left of 335 s, of which `recover` takes at least 65. Ranges that have been through a recovery look up one more row for each.

**Tests.** `a_write_that_may_repeat_one_whose_receipt_every_copy_has_lost_is_refused_until_that_would_have_expired`, and, expected to fail,
`a_repeat_from_just_before_every_copy_lost_its_receipt_does_not_apply`.
