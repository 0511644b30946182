# A write that waited in a frozen node applied late, if the others worked on at an earlier time

**Found by** reading, while [a slow start](slow-start-revives-a-frozen-write.md) was fixed. Release 0.3.0 has it too.

**How it showed.** Two nodes were down for minutes, and their clocks were set back by about as much. The third ran on, and was then frozen with its clocks. The two started, and served. A put that
waited in the frozen node undid a later one at the thaw.

**Cause.** The frozen node was still ahead, so it didn't leap. It took the others' leap for their own absence, since they had once known its time.

**Fix.** A node that leaps to the time of a peer that it has worked on without goes 25 s further. That is a peer that it had pinged in vain for over 10 s when it last logged an entry. That peer then leaps too, as it would have with right clocks. Nothing new is sent.

**What that left open.** The others may restart again as the node thaws, or may not have been pinging it, as it shares no range with them. They then don't know that they have missed it.
Nor do they if all their entries came in its first 10 s of silence. A receipt's end is an entry, so that write applies late but not twice.

**Second fix.** To be ahead of the others, the frozen node must have missed them before it froze. So it needs no word from them: when a peer answers after 10 s of silence, and half of the nodes
that it pings have been silent for as long, it counts that as its own absence. A first version asked that *all* peers be silent, which two machines that freeze together defeat.
The cost is one 503 on each old connection, on the minority's side of a cut that has lasted 10 s.

| Other option | Verdict |
|---|---|
| Leap beyond any peer that was silent for 10 s | That was the first fix. A node with a slow clock, whose links came up late, then failed writes on all the others. Over a lossy link the two sides leapt beyond each other again and again: 20 times in two minutes |
| Every leap is an absence for all nodes | Each thaw, each start with a slow clock, and some joins would fail writes on every node |
| The frozen node goes by the absences that a pong lists | The peer may hear its pong first, and then lists none |
| Each node stores whom it has missed, and since when | It needs a record of every peer beside each entry, and still misses those that it doesn't ping |

**Cost.** If a node returns over 10 s ahead of a working majority, and they take its time, they now go 25 s further. Writes on open connections get 503 once, as they did.

**Tests.** `a_frozen_node_s_write_stays_expired_if_all_others_start_with_slow_clocks`, `a_node_with_a_slow_clock_and_late_lossy_links_fails_no_other_node_s_writes`, `even_if_they_restart_again_as_it_thaws`,
`a_write_expires_in_a_machine_that_froze_ahead_of_the_others_and_shares_no_range_with_them` and `a_write_expires_in_one_of_two_machines_that_froze_together_ahead_of_the_others`.
