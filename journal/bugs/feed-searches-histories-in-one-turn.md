# A follower that had missed many versions held up its leader's loop

**Found by** the simulator's check of long turns (seed 2115938).

**Cause.** For each applied put that it sends, a leader looks for the value among the key's 64 newest versions. One that it doesn't find weighs nothing in the window, so a whole backlog was searched in one turn.
With the product's settings that is about a million rows.

**Fix.** A message has at most 64 such puts, and after as many searches the feed waits until something has left.

**Test.** `a_follower_that_has_missed_many_versions_costs_its_leader_no_long_turn`, seen to fail. It first passed, as the stories' default allows a longer turn than most seeds do.

**Cost.** In a range that has kept versions, a follower that is behind gets 64 values in each turn of its leader.
