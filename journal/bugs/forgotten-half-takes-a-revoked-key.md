# A forgotten half showed its metrics to a revoked key

**Found by** the round's opening check of what the manual and the journal admit.

**How it showed.** Three drained nodes of six were cut off and forgotten. They took the key after its revocation's 204.

**Cause.** Half of the nodes could renew each other's leases for ever.

**Fix.** Those that answer must also have some range's majority. Such nodes can't be forgotten, and a revocation can't pass that range without them. Asking for a confirmed read was considered. It would also shut out every stored key while all ranges are only in doubt.

**Cost.** Where no range has a majority, only the first admin key gets the status and the metrics.

**Tests.** `a_half_that_was_forgotten_while_it_ran_does_not_honour_a_revoked_key`. Two older tests had a pair with no majority take a key, so their pair now has one. Their stand-in for a cluster also gives a forgotten node's replicas to another, as a real one must.
