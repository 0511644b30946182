# A node that restarted while placement was down refused every stored key

**Found by** the scenario `no-placement`, in a full run of CI. It was in no release: [the fix for a forgotten half](forgotten-half-takes-a-revoked-key.md) brought it.

**How it showed.** Two of six nodes were dead. A third restarted, and answered 503 for three minutes, until the run ended.

**Cause.** A lease from peers had come to need some range's majority among them. The node looked only at its own routes. After a start those are its own ranges', which
may all have lost their majority, and it learns no others while it refuses each request. This is from reading and from the test below. The failed run's logs don't show its routes.

**Fix.** If its routes show no such range, each round asks one of those peers for its replicas.

**Test.** `a_node_that_knows_no_route_gets_the_keys_from_its_peers_while_the_system_range_is_down`, seen to fail. **Cost.** One call for each round, in that state alone.
