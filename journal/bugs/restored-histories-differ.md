# A restored history was not the backup's

**Found by** restoring random chains of backups step by step, and comparing every key's versions, before any release kept them.

**How it showed.** A standby kept the versions that had been destroyed at its source, so an erased account lived on there. It also gained a marker for a destroyed value.
And an object from before its bucket's versioning came back with an id, so `versionId=null` didn't find it.

**Cause.** A restore only ever added versions. And it made its plain puts and deletes as a client would, under rules that the source's writes had never met.

**Fix.** A write that had no id says `Oncekv-Restore-Id: null`, and so gets none and leaves no marker. Its leader drops that where no rule holds, so that a cluster without versions pays nothing.
Last, a standby destroys each restored version that the last listing lacks (`backup/prune.rs`). A listing's line now has the version's lasting id, or for a `null` version its date.

Two more changes keep that safe. Destroying a newest marker brings the value before it back, which a restore now asks it not to. And a value that was brought back used to count as one with a given date, and so as restored, as did a mirror's.
At first a whole chain pruned too, so that restoring it again for one key destroyed versions. Now that takes `--overwrite`.

**Rejected.** Listing destroyed versions in the backup misses those that the source never kept, as under `--every`. Pruning in every restore would make going back to an old backup destroy the versions since.

**Tests.** `a_standby_loses_the_versions_that_its_source_has_lost_and_none_that_a_client_wrote` and `a_value_from_before_its_rule_is_restored_as_the_null_version`.
