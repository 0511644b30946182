# One rebooted machine made expiry late, and an accepted leap erased no version

**Found by** a check of the fix for [short leaps](short-leaps-expire-keys.md), which had brought in the first. A story showed the second once its timing shifted.

**How it showed.** All nodes stopped for 75 s, and one machine rebooted. Things then expired 76 s late. And after `rule accept-clocks`, old versions stayed for up to three hours.

**Cause.** The calendar that had missed the outage had been kept a moment longer. The sweep of versions rested by the monotonic clock.
The first guess for that was a lost acceptance.

**Fix.** A calendar that has missed a reboot counts as kept for a day less. The sweep rests by the time of expiry. Neither costs anything.

**Tests.** `one_machine_that_reboots_while_all_nodes_are_stopped_delays_no_expiry`, and the story of a lifecycle's old versions, which
now accepts the clocks only after the first sweep. Both were seen to fail.
