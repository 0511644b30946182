# A disk that stalled still held some saves for the whole stall

**Found by** the benchmark `stalling-disk`, whose longest save took over 1 s in one run of three. A story with nine stalls of a second then had a save of 249 to 743 ms in 6 of 16 seeds.

| Cause | Fix |
|---|---|
| A leader could propose nothing, so no follower outran it, and it never handed over | An entry that it lacks as a follower, and that has committed, proves a stall too |
| A hand-over began and never ended. The order to take over was sent once, and a successor ignores it while it has a commit to apply. That this happened is inferred | The order is repeated each tick, and each 20 ms in a stall |
| A range was being handed *to* the stalled node, and took no writes for a second | The node's word of its stall ends such hand-overs |
| The old leader's own callers waited until it learnt the new route | A later term in its replica is enough for it to ask for verdicts |
| A range with a proposed split was not handed over | It is now |

A range that is merging or changing its members is handed over too. `a_range_that_is_merging_does_not_wait_for_its_leader_s_stalled_disk` and
`a_range_that_is_changing_members_does_not_wait_for_its_leader_s_stalled_disk` stall its leader at each step. The longest save then takes 0.7 s, most of which is the merge's own pause.

**Test.** `disks_that_stall_in_turn_add_little_to_any_put` passes 24 of 24 seeds. Its first four meet only the first cause.
