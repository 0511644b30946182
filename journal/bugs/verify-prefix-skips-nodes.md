# `verify --prefix` checked no node outside the prefix

**Found by** the second check of the operator's tools.

**How it showed.** On seven nodes, the journals of one range's three were zeroed in turn, each after an OK from `verify --prefix` for
another range. After a restart that range was unavailable. The manual says that `verify` makes sure of each node, even with `--prefix`.

**Cause.** A node begins its checkup when it is asked about a check, and only the prefix's holders were asked.

**Fix.** The command goes on to check one key's span in further ranges, until every node with a replica has taken part.

**Rejected.** A new request for a checkup alone, which nodes of 0.3.0 would not know during an upgrade.

**Cost.** `verify --prefix` now fails, and names the node, if any node with replicas is down.

**Test.** `verify_of_a_prefix_has_the_nodes_outside_it_checked_too`, in the cluster tests.
