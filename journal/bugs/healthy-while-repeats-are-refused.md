# The status said HEALTHY while a recovered range refused keyed writes

**Found by** a later check of the fixes to the operator's tools. No release had it.

**How it showed.** For about 220 s after `recover`, keyed puts on a single node got 503 with "no majority can be reached". `status` said `HEALTHY`.

**Cause.** [The refusal](repeat-whose-receipt-all-lost.md) was a plain `Unavailable`, and no report to placement carried it.

**Fix.** A node's figures count such ranges among those that it leads. The status is then `DEGRADED`, and says why and for how long. The refusal has a reason of its own, `lost_outcomes`.
It is one of the limits that a write may meet, so it is a 429, or S3's `SlowDown`, which every client already tries again.

**Cost.** A new number for an error, in format 4. Until the upgrade is finished the refusal is the old 503.

**Test.** `the_status_shows_that_a_merged_range_refuses_keyed_writes`.
