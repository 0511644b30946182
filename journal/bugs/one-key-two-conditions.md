# Two S3 puts with one idempotency key both applied, if only one had `If-Match`

**Found by** a later check of the clients.

**How it showed.** The second put had another body, and got 200 where 422 is promised.

**Cause.** A write with `If-Match` goes in rounds, whose receipts have names of their own. A plain one uses the bare key.

**Fix.** Before its rounds, a call with an `Idempotency-Key` takes the bare name with a write that can't apply. Whichever call comes second gets 422.

**Rejected.** Giving the first round the bare name: a retry would miss what a node of 0.3.0 has applied. Reading the other name first: two
calls that race would both find nothing.

**Cost.** One more small write for such a call. Those that are keyed by an SDK's invocation id need none. A full cluster takes no such mark.

**Test.** `one_idempotency_key_lets_one_of_two_puts_apply_though_only_one_has_a_condition`.
