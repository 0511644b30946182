# A delete marker named a rule of expiry at its source, and not at a standby

**Found by** the two tests of an upgrade with a standby, before its release.

**How it showed.** A scan of versions gave `rule_since` for each delete marker under a rule of expiry. The standby's scan didn't, so the two sites differed. No value was affected.

**Cause.** A marker gets no rule's serial at its source, though its date follows the rule's. So it looked like [a value that the rule spares](value-dated-ahead-expires-once-put-again.md).

**Fix.** A marker names no rule.

**Test.** `an_upgrade_with_versions_rules_backups_a_standby_and_a_mirror_loses_nothing`.
