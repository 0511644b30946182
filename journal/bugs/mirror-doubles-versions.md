# A switch or a drill doubled versions

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 40 were listed twice, and served after their destruction. An undeleted null version also got another ETag in S3.

**Cause.** A mirrored value named its id only if that differed from its version, and never for a null version. So it didn't replace its twin.

**Fix.** It always names it, where a rule or its own past gives it one.

**Cost.** A search of the key's history for each mirrored put with an id, and about 15 bytes in its row.

**Test.** `a_value_that_comes_again_after_a_drill_replaces_its_kept_twin` and `a_null_version_that_was_brought_back_keeps_its_first_version_and_so_its_etag_in_s3`.
