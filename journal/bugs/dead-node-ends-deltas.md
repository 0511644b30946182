# A dead node ended deltas on the other two

**Found by** a comparison of what autosaves store with all nodes up, and with one dead.

**How it showed.** The survivors stored five times as much, for as long as the node was dead.

**Cause.** [The first delta on a base waits until every member has it](../damaged-bases.md), and a dead member never does.

**Fix.** Suspended members don't count, as learners didn't. They copy each value with its base when they return. A survivor now stores 83 MB, against 84 MB with all up, in one run.

**Cost.** A base may have two copies. If the follower's is damaged and the leader crashes, that key can't be read until the leader is back, as for any value that is written beside a dead node.

**Test.** `deltas_go_on_once_a_dead_member_has_lost_its_vote_and_it_gets_their_bases_when_it_returns`.
