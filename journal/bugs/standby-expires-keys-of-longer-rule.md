# A standby lacked the keys that a longer rule had spared

**Found by** the round's opening check of the manual's caveats, in release 0.5.0.

**How it showed.** It had 0 of 20, after a restore that succeeded. By reading, `recover` at the standby could do the same.

**Cause.** The keys were unchanged at the source, so no backup of changes had them.

**Fix.** If the standby's rules could by now have deleted something that the backup's keep, its note says so before they change. So it does if `recover` has ended the note's point. Restores of changes then fail at their end, until a whole chain has been restored.

**Cost.** It also asks when nothing was lost.

**Test.** `a_standby_whose_rule_was_lengthened_too_late_asks_for_the_whole_chain` and `a_standby_that_has_been_through_recover_asks_for_the_whole_chain`.
