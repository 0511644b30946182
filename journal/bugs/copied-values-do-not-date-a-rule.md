# A rule could be dated before values that nodes had only copied

**Found by** reading, and shown in the simulator.

**How it showed.** A key is put during a leap of the clocks, and each disk is then replaced. A new expire rule was dated before the key, so a restore or a mirror would have expired it.

**Cause.** A node noted the latest date only as it applied entries.

**Fix.** Catch-up and `recover` note it too. They pass over a date that a client gave, which could be any.

**Test.** The second history of `a_rule_is_dated_after_all_earlier_values_for_the_sake_of_their_copies`, seen to fail.
