# Two of three machines rebooted, and expiry stayed late

**Found by** the round's third check of the core.

**How it showed.** Two machines were off for 90 s, and reached each other 3 s before they reached the third. Everything then expired 95 s late, until `rule accept-clocks`.

**Cause.** Their clocks might have missed the outage, so their time [outranked](unrebooted-node-brings-back-a-later-time.md) that of the node that had run on.

**Fix.** Their time carries the lag that it had after the reboot. A node that has missed only that reboot takes in those clocks as if it had seen them itself, and its time then counts.
If it has missed other news too, such as a leap, the lag stays, which is the safe side.

**Test.** `a_node_that_ran_on_makes_up_for_the_outage_of_two_that_met_first_as_far_as_their_clocks_had_counted_it`, seen to fail.

**Cost.** A few comparisons for each pong.
