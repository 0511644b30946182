# A mirror's rules and buckets took no notice of the target's kept versions

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** A copied `for` destroyed 20 of the target's own versions. So did the end of a bucket's versioning, with conflicts open. And a bucket was deleted over 20 versions, which its successor then listed.

**Cause.** The mirror looked only for current values, and didn't count the loss of versioning as deleting anything.

**Fix.** Scans say which versions a mirror has stored, and any other holds a harsher rule back. A bucket stays, with its rules, while it has any version. See [the decision](../copied-rules.md).

**Test.** `a_mirrored_rule_takes_no_version_that_was_written_at_the_target` and `a_bucket_stays_at_the_target_with_its_versioning_for_as_long_as_it_has_a_version`.
