# A repair kept choosing a node that the leader couldn't reach

**Found by** the round's opening check of replication.

**How it showed.** Of five nodes one died, and two others couldn't reach each other. Some ranges still had two copies after 100 s.

**The cause.** The leader gave up the silent learner after 20 s. Placement heard that node well, and ranked it first again.

**The fix.** Nodes report their [broken links](one-broken-link.md). Placement orders no copy over one, and a repair prefers a node that all members reach.
A copy that had begun goes on under the next leader.

**What was rejected.** Remembering each copy that was given up. Every range would first lose 20 s, and a new placement leader would forget it all.

**The cost.** None.

**Tests.** `a_repair_goes_to_a_node_that_the_members_can_reach`, `a_repair_ends_though_the_leader_cannot_reach_the_emptiest_node`.
