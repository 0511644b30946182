# `recover` lost a moved value unnamed, as it compared two ranges' stamps

**Found by** the simulator, once `--missed-moves` drew history rules: one of 1,407 runs. The rule played no part.

**How it showed.** The survivor had retained a value, and had the first of its move's three entries in the new name's range. After `recover` the value had no name, and none was reported.

**Cause.** A move counted as arrived once the new name's range had reached the move's stamp, which is the old name's range's. But the cluster's time spreads only with pings, and is rounded to milliseconds.
So an entry from before the move can have a later stamp.

**Fix.** The range must be a second past that stamp. Within that second, only the new name's own rows show an arrival.

| Option | Verdict |
|---|---|
| Take a staged value for a move that is under way | Any other entry just before it does the same |
| Have a commit's stamp follow those of its prepares | Exact, but a batch would carry stamps between ranges, for the sake of `recover` alone |

**Cost.** If a value was moved and deleted in a range's last second, and left no tombstone, `recover` names it, and may bring it back.

**Left.** A change of the new name itself, within the clocks' difference before the move's end, still passes for the arrival. Two rounds of syncs lie between the two.

**Test.** `a_moved_value_gets_its_new_name_though_the_clock_of_that_range_s_leader_is_a_little_ahead`, seen to fail.
