# A deleted bucket came back without its versioning

**Found by** a check of the fixes to copied rules, before their release.

**How it showed.** A second restore with `--keep-existing` succeeded, and overwrites then kept nothing.

**Cause.** Once a whole chain counted as a standby's, rules that had gone with their bucket passed for removed by hand.

**Fix.** Those of a bucket that is absent are added again.

**Test.** `a_deleted_bucket_comes_back_with_its_versioning`.
