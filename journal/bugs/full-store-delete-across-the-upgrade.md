# On a full store, a conditional delete's attempts can be judged apart at the upgrade's end

**Open. Found by** reading, while [one receipt](../one-receipt-for-a-call.md) was designed. Nobody has seen it happen, and no test shows it.

**How it would show.** The cluster is full. An S3 delete has `If-Match` and an `Idempotency-Key`. One attempt runs at a node in format 4, and at the same moment its retry at one in
format 5. The later gets 404, or applies too if the object has been put again with the same ETag in between.

**Cause.** In format 4 such a call first takes its client's key with a put, which a full store refuses. It then writes under its first round's key alone. Format 5 reads that
round's receipt and then writes under the client's key, and the two steps are not atomic. Attempts that don't overlap are safe.

**What would fix it.** Format 5 could close the first round with a write of its own, for such deletes only. Whatever looks through the rounds would have to pass over that receipt.
