# Broken links held up a move for good, and could stop its range

**Found by** the first random runs with a fault that never ends: seeds 454, 510 and 8494.

| What happened | Cause | Fix |
|---|---|---|
| A range served nothing, though three of its four voters reached each other | In a joint configuration the leader kept only the newcomer. That heard it, and so supported nobody else. The other two needed its vote | A leader with a broken link and no majority stands aside |
| A drain never ended | The drained node led, as the only member that reached both others. It had to hand over before it could go, and both were worse | It gives the learner a vote first, and hands over to that |
| The same, with four voters | The learner itself was cut off from two | Of too many members, one that is cut off from two goes before a drained one |

**Tests.** `a_leader_that_keeps_only_the_newcomer_in_the_middle_of_a_move_makes_way` and `a_drain_ends_though_its_node_is_the_only_member_that_reaches_both_others`, seen to fail.
The third showed in 3 of 657 such runs.

**What failed.** At first a leader stood aside only if it still reached a voter. In seed 31107 it reached just the retired member, whose vote the others
still needed: `a_leader_that_keeps_only_the_retired_member_at_the_end_of_a_move_makes_way`, seen to fail.

**Cost.** None.
