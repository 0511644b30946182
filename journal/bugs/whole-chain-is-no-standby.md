# A whole chain left a removed rule at a standby, and forgot a revocation

**Found by** a check of the fixes to rules, standbys and the mirror.

**How it showed.** The restore succeeded. The standby then expired keys that its source kept, and a revoked access key worked there for good.

**Cause.** One flag meant both "this chain continues the last" and "the options allow deleting restored data". Without `--overwrite` it was false, so rules and keys were not judged, and the note forgot them.

**Fix.** The two are apart. A chain that continues the last has the rules follow. Any restore names the noted keys that its backup lacks, and fails if a copied rule endangers its keys. A note of 0.5.0 knows no keys, so all that the backup lacks are named once.

**Rejected.** Having the rules follow any new full backup. It may be older, and one by 0.5.0 doesn't name its cluster.

**Test.** `a_whole_chain_removes_a_standby_s_copy_of_a_removed_rule_and_a_new_full_backup_fails_for_it`, `a_standby_s_restore_fails_while_it_has_an_access_key_that_its_source_has_revoked`.
