# A second restore undid an admin's changes of the rules

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** A rebuilt cluster lost its longer expiry and its new versioning, with no warning. 20 keys went.

**Cause.** Any cluster with a note counted as a standby. The restore asked who had written the values, and not who had set the rule.

**Fix.** The note has a digest of each rule that came from a backup. Any other stays, and so does the removal of one. See [the decision](../copied-rules.md).

**Test.** `a_second_restore_undoes_no_change_that_was_made_to_the_rules_since_the_first`.
