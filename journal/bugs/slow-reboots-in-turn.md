# A rolling reboot with slow clocks failed writes on the nodes that stayed up

**Found by** a later check of the fixes to receipts and clocks. No release had it.

**How it showed.** Each node in turn was down for 16 s, and started with a clock that was an hour slow. From the second on, the others answered 503 once on each open connection.

**Cause.** Such a node takes [a head start](slow-start-revives-a-frozen-write.md) of 25 s. After 15 to 25 s down it was less than 10 s ahead of its peers, too little to go back. They leapt, and two such leaps added up to an absence.

**Fix.** A node with a head start disputes a peer's time that is behind by any amount. The rule for going back is unchanged: every peer must answer and be behind, and it takes the latest of their times.
So it ends where a start with a fast clock would.

**Cost.** Beside a silent node, such a start takes 3 s longer, and the others still leap.

**Test.** `nodes_that_restart_in_turn_with_slow_clocks_fail_no_other_node_s_writes`.
