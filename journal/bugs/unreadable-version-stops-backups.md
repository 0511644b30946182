# Under history, an unreadable value stops all backups, and nothing names it

**Found by** the round's second check of the operator's tools.

**How it showed.** A cluster of one node lost its drive. Every key was put again, as `status` and the manual advise. The lost values became kept versions, so each backup still failed, after ten attempts.
Neither `backup`, `verify` nor `status` named a key or a version to destroy.

**Cause.** A scan of versions ends at the first unreadable value with an error that has no key, and `verify` only counts them (`CheckProgress::damaged`). A put or a delete keeps the old value, whether or not it can be read.

**Fix.** A backup that has failed for good, in a cluster that may have unreadable values, has a node read each row of its span. It names every key and version that can't be read, and the command that destroys one. `verify` and `status` still only count them.

**Test.** `a_backup_names_the_unreadable_versions_that_stop_it`, seen to fail.
