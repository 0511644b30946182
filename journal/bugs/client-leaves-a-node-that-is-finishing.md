# The client leaves a stopping node that would have finished its request

**Found by** the round's first check of clients.

**How it showed.** A `put` from a pipe, of four seconds in all, failed about a second after its node got SIGTERM, with "the node fell silent". Plain HTTP got 200 beside the same stop. At 4 Mbit/s, a `cp -r` from the store of six seconds failed likewise. A put of a file began again from its first byte.

**Cause.** `Gate::drain` stops listening, so the client's probes of `/healthz` are refused, and `probe` in `client/src/watch.rs` marks the node as silent. `until_gone` then ends every request to it, though their bytes still move.

**Fix.** A probe whose connection is refused ends no request that would lose by leaving. The machine is up, so its node is finishing them, or their connections will break by themselves.

**Cost.** Behind a firewall that refuses new connections and drops the packets of old ones, such a request waits for its own timer, 12 s or more.

**Test.** `a_node_that_is_finishing_its_requests_is_waited_for`.
