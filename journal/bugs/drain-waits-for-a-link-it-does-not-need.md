# A drain waited for a link that it didn't need

**Found by** a later check of the fixes to placement. Release 0.5.0 has it too.

**How it showed.** Of four nodes, the drained one couldn't reach the only spare one. Nothing moved.

**Cause.** A target had to reach every member, the one that leaves too.

**Fix.** That one counts only while it leads, since the leader sends the copy.

**Test.** `a_drain_ends_though_its_node_cannot_reach_the_only_spare_one`, seen to fail.

**Cost.** None.
