# After a restore, an old date gave 304 for a later value

**Found by** a check of [dates in format 5](../stamps.md), before any release had them.

**How it showed.** A key was put twice in one second, backed up, and restored into a new cluster. The first value's `Last-Modified` then held for the second.

**Cause.** Format 4 said "shared" in the date's milliseconds, which a backup keeps. Format 5 says it beside the date, and nothing carried that.

**Fix.** A scan with values and attributes shows `modified_shared`, an archive keeps it, and a restore sends `Oncekv-Modified-Shared`. The rest of the key's past need not travel, as no
later date holds for a restored value until 15 s after its restore.

**Rejected.** Restoring such a value with `.999` changes its date. Letting no restored date hold would fail every resumed download that goes by it.

**Test.** `a_date_that_two_values_had_proves_nothing_after_a_restore_elsewhere`.
