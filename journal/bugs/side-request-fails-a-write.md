# A side request's refusal failed a token's write

**Found by** the round's opening check of clients.

**How it showed.** A token that may only write had about 25 of 4,000 puts refused, and could not `cp -r`. No token could put with an expiry.

**Cause.** The client asked for the routes, which need `read`, or for the status, which needs an access key, and passed the refusal on.

**Fix.** Any answer that names the cluster vets a node. A token that is refused the routes goes without, and a node of this release gives a writer one route for all of its keys, so that its client outlasts a node. The check of the format is gone, since every node that this client works with knows those headers.

**Rejected.** Giving a writer the true routes. Their bounds come from keys' names.

**Cost.** Such a token's writes may take one more hop.

**Tests.** In the table of situations: "a token may only write". Also `a_token_that_may_only_write_gets_one_route_for_all_its_keys`.
