# A repair paused whenever placement moved

**Cause.** A new coordinator counts every node's silence from its own start. So it ordered no more copies for `repair.after`, ten minutes by default.

**Fix.** It takes a suspended member for dead if a stand-in is already fetching the values in its place.

That left the wait itself, which still began again. So each report now says how long its node has missed each peer, and the longest counts.

Placement also moved far too often: twice in one repair of 50 s. A disk that stalls for 120 ms hands over all that it leads, and that took the system range along. It now stays, unless the stall lasts 1.5 s.

**Tests.** `a_new_coordinator_carries_on_a_repair_without_waiting_anew`, `a_new_coordinator_counts_a_dead_node_s_silence_from_its_death` and `a_disk_that_stalls_for_a_second_does_not_move_placement`.
