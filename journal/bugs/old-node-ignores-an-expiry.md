# A put's expiry was dropped by a node of 0.4.0

**Found by** the round's opening check of upgrades.

**How it showed.** During an upgrade, `oncekv put --expires` exited 0 through two old nodes, and the keys stayed for ever.

**Cause.** 0.4.0 ignores an `Oncekv-` header that it doesn't know, and the client left the refusal to the node.

**Fix.** A write with an expiry or a restored id is sent only once the client has seen format 5 active in the status. A backup asks in the same way whether there are versions. It
had taken any 400 or 409 for "none". The answer is "no" only if placement has heard from every node that is up.

**Rejected.** A format among the routes: 0.5.0 gives none either, so silence would not tell it from 0.4.0. A probe with the header: that is a guess from an error again.

**Test.** `an_expiry_is_not_sent_to_a_node_that_may_ignore_it`, which was seen to fail. **Cost.** A client reads the status before its first such writes. A program that sends the header by itself to a node of 0.4.0 can't be helped.
