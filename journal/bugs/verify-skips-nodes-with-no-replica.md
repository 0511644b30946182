# `verify` passed beside a damaged node that had no replica

**Found by** the simulator, in runs that were all given five nodes with 900 KiB disks.

**How it showed.** The index of a node with no replica was damaged, and `verify` passed. So the fault counted as over, and another node's journal was
harmed. The first node had got a replica meanwhile, and now met its damage. Two of the range's three had lost entries, and it waited for `recover`.

**The cause.** A node begins its checkup when it is asked about a check, and only a range's members were asked.

**The fix.** `PollCheck` with no check asks for the checkup alone. `verify` ends by sending that to each node that is up and has had no part. The
simulator's own `verify` does the same.

**A wrong guess.** That the simulator had broken its rule of one damaged node at a time. It had done just what the manual tells an operator.

**The cost.** None to speak of. A node of 0.3.0 answers that it knows no such check, and `verify` [then fails](verify-passes-unchecked-before-an-upgrade.md).
A node that is down and has no replica is still not checked.

**Tests.** The story `verify_finds_the_damage_on_a_node_with_no_replica`, and `verify_has_a_node_with_no_replica_check_its_files` in the cluster tests.

**Why [the checks of one key](verify-prefix-skips-nodes.md) stay.** This request could reach every node, but only from release 0.4.0 on. Without those checks,
`verify --prefix` would fail throughout an upgrade, or pass with a node of 0.3.0 unchecked. They can go once no release upgrades from 0.3.0.
