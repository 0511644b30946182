# A disk that stalled still held some saves for the whole stall

**Found by** the benchmark `stalling-disk`, whose longest save took over 1 s in one run of three. A story with nine stalls of a second then had a save of 249 to 743 ms in 6 of 16 seeds.

| Cause | Fix |
|---|---|
| A leader could propose nothing, so no follower outran it, and it never handed over | An entry that it lacks as a follower, and that has committed, proves a stall too |
| A hand-over began and never ended. The order to take over was sent once, and a successor ignores it while it has a commit to apply. That this happened is inferred | The order is repeated each tick, and each 20 ms in a stall |
| A range was being handed *to* the stalled node, and took no writes for a second | The node's word of its stall ends such hand-overs |
| The old leader's own callers waited until it learnt the new route | A later term in its replica is enough for it to ask for verdicts |
| A range with a proposed split was not handed over | It is now |

**What is left.** A range that is merging, or changing its members, keeps its leader through a stall. No run has met that.

**Test.** `disks_that_stall_in_turn_add_little_to_any_put` passes 24 of 24 seeds. Its first four meet only the first cause.
