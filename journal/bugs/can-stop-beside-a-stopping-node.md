# `can-stop` said YES while another node was stopping

**Found by** the round's opening check of leads.

**How it showed.** n1 got SIGTERM, and went on serving for its balancer's sake. `can-stop n2` said YES, and once both had stopped, n3 gave 503.

**Cause.** Only the HTTP front end knew of the signal until the notice and the last requests were over, which takes up to 16 s.

**Fix.** The node's metrics say at once that it is leaving, and the status leaves it out of the majority that would remain. The cluster is still
`HEALTHY` meanwhile, as every replica serves. No other fix was tried.

**Cost.** None. Two operators who both ask before either stops a node still both get YES.

**Test.** `no_other_node_may_stop_while_one_has_been_told_to`, in the placement crate.
