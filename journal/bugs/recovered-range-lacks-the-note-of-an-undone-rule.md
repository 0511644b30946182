# A recovered range didn't know of an undone rule, and kept no versions

**Found by** the round's third check of the core, by reading [the hold on such ranges](recover-undoes-a-history-rule.md). A story then showed it.

**Cause.** The hold goes by the serial that a range has noted. A range that `recover` builds without its record, or from a copy that missed the note, had none.

**Fix.** In format 6, the forcing node asks each survivor for the last change of the rules that it has heard of from before the system range's recovery (`Op::LastRulesChange`).
That covers its replicas' notes, its saved rules, and every copy that its process has had. The range counts as having noted that, and so waits for `rule confirm` if it was undone.

**Rejected.** To hold every range with no record. Most recoveries undo no rule, and a cluster that never had one would have to confirm its rules before it could write.
If no survivor has heard of the change, it is one of the writes that `recover` says it may lose, and `rule show` agrees with what writes then do.

**The fix brought an outage,** which the round's last check of recovery found. A restarted survivor took its first copy for a change, though only the table's vouchers had raised the serial. Ranges then waited for `rule confirm` with no rule undone.
A survivor now reads the present table, and passes over a copy that equals it. If it can't within 2 s, the copy counts. `a_recovery_that_keeps_the_rules_holds_no_range_though_a_survivor_has_them_under_a_later_serial` was seen to fail.

**Test.** `a_range_with_no_record_takes_no_write_if_any_survivor_knows_of_an_undone_rule`, seen to fail.

**Cost.** One call to each survivor for each forced range. If a change is known to be undone, every range that is recovered with the system range waits, even under another prefix.

**Its refusal** was a 503 that blamed a missing majority, and the first line of `status` could say that all ranges accept writes. From format 7 on it is a 429 that names `rule confirm`.
