# Two mirrors in opposite directions rewrite both sites' rules in every round

**Found by** the round's second check of the operator's tools.

**How it showed.** One prefix was mirrored from the first site to the second, and another from the second to the first. With no client, each site's table of rules was written 26 times in ten seconds, without end.
So the sites are always within 10 s of a change of rules, which is the condition of a known outage.

**Cause.** `Rounds::end` (`copy/src/rounds.rs`) copies the settings whenever their digest differs, and that covers `serial_floor`. Each write of a site's table raises its floor, and so makes the other mirror write.

**Fix.** The digests leave the floor out. It matters only for values that have the serial of a rule which came and went between two rounds. So each part notes the greatest serial that it has staged, and a round writes the floor if one is above the target's. A part that has changed hands counts as above.

Comparing the two floors would not do: serials go by the time, so each write puts its site ahead of the other.

**Test.** `opposite_mirrors_leave_the_rules_alone_until_a_value_comes_from_under_a_rule_that_they_have_missed`.
