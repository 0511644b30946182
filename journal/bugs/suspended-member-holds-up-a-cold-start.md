# After a power cut of all, ranges waited for a member that had long been dead

**How it showed.** One node of nine died. 70 s later all lost power, and returned. The dead node's 40 keys were refused until an operator vouched, though it had lost its vote.

**Cause.** After a long absence a replica asked every other member whether `recover` had run. It spared a long-silent one only if some node had stayed up.

**Fix.** Only voters must answer. A member with no vote counts as any other silent node, as it does once repair has removed it. The silent ones must still be too few to have run `recover`, so clusters
of three or four wait as before. An exhaustive check of survivors and answers, for five to nine nodes, finds no history in which both sides serve. That needs each survivor to have
[stored the recovery before it serves](recovered-range-serves-before-it-is-announced.md).

With that and [the 20 s for strangers](long-silent-node-is-passed-over.md), nodes no longer store when they last heard each peer.

**Tests.** `two_that_reboot_together_do_not_wait_for_a_third_that_has_lost_its_vote` and `once_a_node_has_been_silent_for_a_minute_the_others_may_reboot_in_turn`. Both demanded the wait before.
