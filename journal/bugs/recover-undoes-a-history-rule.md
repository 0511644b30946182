# `recover` undid a rule that keeps history, and later saves kept no version

**Found by** the round's opening check of recovery, as a lead, and shown in the simulator.

**Cause.** The kept copy of the system range lacked the rule. A range that had noted the change read the old table, and took that for the current one.

**Fix.** A recovery of the system range stores the serial of the rules that it kept. A range whose last note is later than that, and from an earlier era, refuses users' writes until `oncekv rule confirm`.
`status` says so. It notes no later change meanwhile, as another tenant's would hide the undone one.

**Rejected.** To keep every version until then: deleted values would stay for good where no rule asked for that. To hold all ranges: most recoveries undo no rule.

**A fix that failed.** A serial got its era only once a change was settled. So a change of the table's vouchers just after the recovery looked undone, and `range-begun-anew-drops-versions-at-restarts` stayed `DEGRADED`.
Every write of a table now has the era.

**Two holes,** which the check of that fix found. A prefix delete proposes by itself, and passed the hold. A merge gave the range its neighbour's later serial, and so ended it.
Both now wait too, and a recovery of such a range keeps its serial.

**It also brought an outage.** A restarted leader waited for that look, and so took no writes while the system range was down. A change of the present era now needs none.
Its test is `a_rule_that_was_set_after_a_recovery_makes_no_restarted_leader_wait_for_the_system_range`.

**Test.** `a_range_whose_history_rule_a_recovery_has_undone_takes_no_write_until_the_rules_are_confirmed`, seen to fail. The simulator's operator now confirms after a recovery in runs that keep versions.

**Cost.** One comparison for each write. In a cluster that has ever been recovered, a node's ranges with rules wait for up to a second more after its start.

**Not covered.** A change that [no survivor has heard of](recovered-range-lacks-the-note-of-an-undone-rule.md). That is one of the writes that `recover` says it may lose.

**A lead that was none.** A revived lifecycle's `abort_upload_days` aborts nothing: uploads go only by `s3.upload_lifetime`.
