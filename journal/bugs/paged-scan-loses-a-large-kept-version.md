# A paged scan lost a large kept version

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** A scan that was in use got 410, after that version had been destroyed.

**Cause.** The collector asked the scan for the key's first entry alone.

**Fix.** It goes through all of the key's entries.

**Cost.** A few more small reads for each scan that a collector asks.

**Test.** `a_scan_with_versions_keeps_one_that_is_erased_beneath_its_keys_newest`.
