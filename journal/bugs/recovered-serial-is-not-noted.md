# After a recovery, ranges could skip the note of a change of rules

**Found by** the round's opening check of rules, by reading. It was never seen.

**Cause.** `recover` may undo a change whose serial came from a fast clock. The next change took its serial for the ranges before the
table had moved to the new era, so a range that had noted the undone one logged nothing.

**Fix.** It moves the table to the era first. That costs a lookup of the routes.

**Test.** `a_change_of_rules_after_a_recovery_outranks_those_that_it_has_undone` checks the serial alone.
