# Behind a proxy that repeats writes, a client could call an applied write not applied

**Found by** reading the client.

**Cause.** A node's 429, 503 or 507 speaks for the copy that it answers, and so does a failed condition with no idempotency key. The client took it for the whole attempt.

**Fix.** A node that sees a proxy's headers says so in `Oncekv-Proxied`. The client remembers that, since a node with no seat answers before it has read any header. It tries again as ever, and if it gives up, the outcome is unknown.
Having the node answer 504 would have kept all clients from backing off.

**What failed.** The first fix also doubted a mirror's writes. The check of the fix showed that a mirror behind a proxy then repeated a conflict or a 404 for ever. Those are now exempt, as are writes that give an id
(`a_mirror_behind_a_proxy_hears_why_it_was_refused`).

**Left.** A proxy that adds no header [can't be seen](../limits.md). Nor does it cover a key that is revoked between the two copies.

**Cost.** Behind any such proxy, a write to a full or overloaded cluster ends in `OutcomeUnknown`, with the cause in its text.

**Tests.** `a_passing_refusal_leaves_a_write_in_doubt_only_behind_a_proxy` and `behind_a_proxy_only_a_receipt_proves_that_a_failed_condition_was_not_the_write_s_own_doing`, both seen to fail.
