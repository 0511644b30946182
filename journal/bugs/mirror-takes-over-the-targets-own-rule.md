# A mirror took over a rule that was set at its target

**Found by** a check of the fixes to rules, standbys and the mirror.

**How it showed.** The source set an equal rule, and then shortened it. The target erased versions that only it had.

**Cause.** The mirror and the restore each noted any equal rule as copied. That also covered for two faults: a restore noted its rules only at its end, and a mirror's process could read the rules before another's swap and the note after it.

**Fix.** The one judge says which settings are copied: those that it has written. A restore notes its intent first, and a mirror reads the note on both sides of the rules. A change also waits for the versions that a wider rule of the target keeps, or that are conflicts.

**Cost.** Where both sites were given the same rules, the target's follow only after one run with `--overwrite`.

**Test.** `a_rule_that_was_set_at_a_target_stays_though_its_source_once_had_the_same`, its twin for a standby, and `a_mirrored_rule_takes_no_version_that_a_wider_rule_of_the_target_s_own_keeps`.
