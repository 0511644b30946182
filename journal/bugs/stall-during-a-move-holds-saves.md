# A leader whose disk stalled during a move held saves for 2 s

**Found by** the round's opening check of the manual's caveats.

**Cause.** The quick hand-over gave up beside a proposed change of members, or a merge. That entry waited for the same disk, so the leader stayed until it counted as stalled.

**Fix.** It hands over all the same, as it did beside a split. Its successor commits the entry, as after any failover.

**Test.** `a_leader_whose_disk_stalls_hands_over_though_it_has_proposed_a_change_of_members`. The slowest save took 1.64 s before.

**Cost.** None.
