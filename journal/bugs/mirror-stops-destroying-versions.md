# A mirror stopped destroying versions

**Found by** a check of the fixes to rules, standbys and the mirror.

**How it showed.** It destroyed none if it had begun before `finish-upgrade`. Beside one version that only the target kept, each destroyed one became a conflict.

**Cause.** It read the format once. And its trust in the source was one bit for the whole prefix.

**Fix.** A process begins again when the format rises. The note names what is doubted: up to 4,096 versions, and the prefixes under the target's own rules.

**Test.** `a_mirror_that_began_in_format_5_destroys_versions_once_the_upgrade_is_finished`, `a_destroyed_version_goes_at_a_target_that_keeps_others_by_its_own_rule_or_as_conflicts`.
