# A single node with TLS did not start after the upgrade

**Found by** a later check of the fixes to folders, lineages and parking. Release 0.3.0 did not have it.

**How it showed.** A single node had a certificate for its host's name, and its peer port on loopback. It exited, saying that peers could not call it.

**The cause.** The [check of its own certificate](unreachable-successor-flaps.md) keeps a node from taking a name that it is of no use under. It applied even where there is nobody to take it from.

**The fix.** It applies only if the settings name another node.

**The cost.** Nodes that join such a single node can't call it, and log why, as under 0.3.0.

**Test.** `a_single_node_needs_no_certificate_for_its_peer_address`.
