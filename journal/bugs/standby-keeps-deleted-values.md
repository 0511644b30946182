# A standby's own rule kept what its source had deleted

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 20 of 20 deleted values stayed as versions.

**Cause.** Versions were pruned only where the source's ranges had kept any.

**Fix.** They are pruned wherever the standby's have.

**Test.** `a_standby_s_own_rule_keeps_no_value_that_the_source_has_deleted_or_replaced`.
