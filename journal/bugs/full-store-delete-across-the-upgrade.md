# On a full store, a conditional delete's attempts were judged apart at the upgrade's end

**Found by** reading, while [one receipt](../one-receipt-for-a-call.md) was designed.

**How it showed.** The cluster is full. An S3 delete has `If-Match` and an `Idempotency-Key`. One attempt runs at a node in format 4, and at the same moment its retry at one in
format 5. The later got 404, or applied too if the object had been put again with the same ETag in between.

**Cause.** In format 4 such a call first takes its client's key with a put, which a full store refuses. It then writes under its first round's key alone. Format 5 read that
round's receipt and then wrote under the client's key, and the two steps are not atomic. A refusal for a missing bucket or source had the same gap.

**Fix.** The receipt under the first round's key decides the call in both formats, as it already did for an invocation id. The client's own key gets only a flag.

**Rejected.** Closing the first round with a write of format 5: the two receipts could then name different ways. Taking the client's key with a delete in format 4: a retry at a node of 0.4.0 would get 422.

**Cost.** A conditional call with an `Idempotency-Key` makes a small write where it made a read.

**Test.** `a_conditional_delete_on_a_full_store_applies_once_though_its_attempts_overlap_in_two_formats`.
