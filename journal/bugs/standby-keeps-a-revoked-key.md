# A revoked access key went on reading new data at a standby

**Found by** a check of the operator's tools under faults, in release 0.5.0.

**How it showed.** The next restore succeeded with no warning.

**Cause.** A restore looked only for the keys that the cluster lacked.

**Fix.** The note has the digests of the last backup's ids. One that the next backup lacks, and the standby has, is named and fails the restore.

**Rejected.** Revoking it. A revocation can't be undone, and the key may be the restore's own.

**Test.** `a_standby_s_restore_fails_while_it_has_an_access_key_that_its_source_has_revoked`.
