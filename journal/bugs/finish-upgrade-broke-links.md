# `finish-upgrade` could break a node's links, and fail requests

**Found by** `a_rolling_upgrade_from_0_2_0_fails_no_request`, in one run of three. No release had it.

**How it showed.** Two writes got 504 as format 4 became active. Two nodes closed all their peers' connections just before they heard of that format.

**The cause,** from the logs and by reading. A node with no lineage takes its caller's, and then makes its other callers call again, so that they get it too. A caller
that already had format 4 brought the root lineage, which each of them gets anyway.

**The fix.** Connections are ended only for a lineage that doesn't begin at the root. That costs nothing.

**Test.** `a_node_ends_its_connections_for_a_new_lineage_but_not_for_the_one_that_the_upgrade_gives_to_all` in `crates/host/src/peers/kinship/tests.rs`.
