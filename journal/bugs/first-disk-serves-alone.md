# An old copy of a cluster's first disk served by itself

**Found by** the round's opening check of the manual's caveats. A cluster of one grew to three, and the first node kept its settings. Behind a cut, its old disk denied 50 of 50 keys, and lost a put that it acknowledged.

**Cause.** Only the settings could show that a disk from then is old, and the cluster grew whether or not they did. This had been called a limit.

**Fix.** Before such a node lets another join, it writes a note beside its settings file (`host/growth_note.rs`). A copy whose lineage has grown fewer times than the note says waits for a member.
A node that can't write the note lets nobody join, until its settings name other nodes.

**What was not done.** Never to grow with such settings would stop every documented way of growing from one node, and leave the data on one disk meanwhile.
To refuse to start with them would stop clusters that have already grown. Those write the note at their next start, or log that they can't.

**Tests.** `an_old_copy_of_a_sole_founder_serves_nothing_alone_beside_the_note_that_its_cluster_has_grown` and `a_single_node_that_cannot_write_that_note_lets_nobody_join`, both seen to fail.

**Cost.** Under the packaged unit, or with settings from the environment, the first node must name the new ones before they can join.
