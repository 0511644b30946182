# A client sent a busy leader's writes through other nodes

**Found by** a run on twelve machines, where forwarders then doubled the work. The causes were found by reading.

**Cause.** The client shunned a node for 2 s if that refused a lookup of routes for overload, or answered one write with 504.

**Fix.** Such a refusal shuns nobody. Nor does a write that has failed slowly at a leader which still stores others: it narrows that one's window.

**Test.** `no_write_goes_round_a_leader_that_is_only_overloaded`.
