# A gateway's 408 was taken for the store's refusal

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A gateway passed four writes on, and answered 408. All were applied, and all raised `Refused`.

**Cause.** The client doubted a foreign answer only if it was 5xx.

**Fix.** A refusal is a node's only if it has our body, and names the cluster or has one of our codes. Any other leaves a write in doubt, unless its body was never sent in full.

**Cost.** A proxy's own 403, 413 or 429 gives `OutcomeUnknown` for a small plain write.

**Tests.** `a_gateways_failure_promises_nothing`.
