# Draining Kubernetes' machines failed saves

**Found by** a check of release 0.6.0 against what has gone wrong for other stores.

**How it showed.** A pod returned after 45 s, and passed `/readyz` 0.6 s later. The disruption budget then let the next one go. 319 of 2,744 saves got 429 or 504, over 29 s.

**Cause.** A node was ready as soon as it reached any leader. An eviction can ask nothing but readiness.

**Fix.** After its start a node is ready only once each replica that votes has had all that its leader had committed. That holds for good, or load would take nodes out of their balancer in turn.
It doesn't wait for a range with no leader, or while it has no room: one lost range would otherwise take all its nodes' other keys off the balancer.

A second path for the budget alone would have kept balancers as they were. But Kubernetes has one readiness for both.

**Cost.** A node with an empty disk gets no requests through a balancer until it is filled. Clients that know the routes reach it as before.

**Test.** `a_node_that_returns_counts_as_catching_up_until_it_has_what_it_missed_and_never_again`, seen to fail.

**An empty disk.** The first fix let such a node pass at once if placement answered before any leader's heartbeat, since it then had no replica to wait for. For its first 3 s a node now also waits while it has no replica, or lacks one that a route gives it.
`an_emptied_node_counts_as_catching_up_though_placement_answers_before_any_leader_is_heard` fails without that.
