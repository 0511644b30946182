# A reader's keep-alive kept a purged key's name

**Found by** the second check of the operator's tools.

**How it showed.** A large value was deleted and purged during a slow download. `purge` said OK, and the name was in the index.

**Cause.** A keep-alive's value was the span that is read. It is a live key, and is written again every 4 s.

**Fix.** It has only the length of the prefix that the span's keys share, and 16 bits of that prefix's checksum (`large/cover.rs`). Since that may cover more
than a scan's span, a collector now asks scans that are in use too what they show. The value is the span of all keys, which is safe for a collector of release 0.3.0.

**Rejected.** Having purge delete keep-alives: they come back, and live values would go unprotected meanwhile. Cutting the bounds short: a short name would stay whole.

**Cost.** During an upgrade, an old node keeps every replaced large value until the reads that were under way on new nodes have ended.

**Test.** `no_keep_alive_has_a_name`. `later_pages_hold_the_large_values_of_their_own_scan_only` now reads the prefix in place of the span.
