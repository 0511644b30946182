# Four of 100,000 seeds failed

**Found by** seeds 0 to 99,999 on `59d2861`. None gave a wrong answer or lost a write. Each is now a story, which failed without its fix.

| Seed | Cause | Fix | Story |
|---|---|---|---|
| 19936 | A follower refused an `Absorb`, rejected the next message, and acknowledged the empty probe that followed. That ended the probe, so all went out again: 2,400 times a second. The leader also proposed the `Absorb` again each second | A probe ends at one index once for each heartbeat. That alone left 50 sends a second, growing with the log. So a stuck log gets no further `Absorb` | `a_follower_that_cannot_take_a_merge_is_not_sent_it_at_each_round_trip` |
| 52547 | A merge had frozen the range, so its log was idle and never looked stuck. The survivor followed a leader that was up without a majority, and refused `recover` for good | A range counts as serving only with a majority up | `a_frozen_range_can_be_recovered_on_a_member_whose_leader_has_no_majority` |
| 55619 | A stalled leader resigned, and its successor committed the write in 0.1 s. The forwarder had no replica, and waited 8 s for the old leader | [It asks the members](../verdicts.md) | `no_put_through_a_node_without_a_replica_fails_when_the_leader_dies_or_stalls` |
| 91505 | The simulator. A node that had lost its index was given peers only as it started, and was cut off then. The real host goes on asking | The simulator asks again too | `a_successor_that_loses_its_index_behind_a_cut_finds_its_peers_once_that_heals` |
