# A former member drops a moved value before it has the new name

**Found by** the fault test of a purge beside a stopped node, which failed in 5 of 12 runs.

**How it showed.** A node was stopped during a move between two of its ranges. The other two disks of the new name's range were lost, and it came back.
`recover` named the key, and gave the value no name.

**Cause.** Heavy writes had split the old name's range, and placement had replaced the stopped node there as it evened out the replicas.
So the node never caught up on that range. It dropped the keys as orphans, and only a catch-up looked at the records of moves. The purge had no part in it, but for the 75 s that it took to fail.

**Fix.** Before it drops orphans, a node asks a voter for their records of moves. It retains the values whose new names it should have, and lacks.
Those records stay while a member of the new name's range lacks the move.

**Test.** `a_moved_value_gets_its_new_name_though_the_survivor_was_replaced_in_its_old_one_s_range`.

**Cost.** One listing of a range's records each time that a node leaves it.

**Left open.** A node whose index has no room drops the value all the same, since that is what makes room. So does one that finds the new name's range recovered already.
