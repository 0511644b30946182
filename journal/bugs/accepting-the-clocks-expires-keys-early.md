# `rule accept-clocks` expired keys early

**Found by** the round's third check of the core.

**How it showed.** The clocks were 40 days slow for some seconds, and were set right. `status` advised the command, and 30 of 30 keys and versions with 30 days to live went.

**Cause.** It dropped the whole lag. But if clocks have leapt and are right, they were slow before, and only the lag protects what they dated then.

**Fix.** The time of expiry carries the causes of its lag. The command makes up only for outages, and fails if over 30 s are left. `--early` does what it did before.

**Rejected.** To let each value keep the lag of its time, by its stamp. A moved value has a new stamp and its old deadline.

**Not covered.** Four histories, which [a later fix](accepted-outage-hides-slow-clocks.md) has.

**Test.** `accepting_the_clocks_makes_up_for_an_outage_but_not_for_a_time_in_which_they_were_slow`, seen to fail. The stories that accept a leap, and the simulator's operator, now use `--early`.

**Cost.** Six bytes or more in a pong. A fast clock that was set back counts as one that became slow, so the next acceptance may need `--early` for nothing.
