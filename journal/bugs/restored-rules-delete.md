# A restore's rules deleted values

**Found by** changing rules between a backup and its restore, before any release had rules.

**How it showed.** A rule with an expiry was removed, and clients wrote under its prefix. A restore brought the rule back, which deleted those values within seconds.
And a standby kept a rule that its source had lengthened, and so deleted what the source still had.

**Cause.** A restore added every rule that the cluster lacked, and changed none.

**Fix.** `backup/rules.rs` adds a rule only to a prefix that has no values. A standby's rules follow its source's wherever no client has written, and a rule that must stay
and can delete stops the restore. A bucket that is there already now learns that it has rules.

**Tests.** `a_restore_puts_no_rule_over_values_that_its_backup_lacks` and `a_standby_s_rules_follow_its_source_s_wherever_no_client_has_written`.
