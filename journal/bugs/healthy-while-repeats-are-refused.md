# The status says HEALTHY while a recovered range refuses keyed writes (open)

**Found by** a later check of the fixes to the operator's tools. No release had it.

**How it shows.** For about 220 s after `recover`, keyed puts on a single node got 503 with "no majority can be reached". `status` said `HEALTHY`.

**The cause.** [The refusal](repeat-whose-receipt-all-lost.md) is a plain `Unavailable`, and no report to placement carries it.

**What was done.** `recover` now warns of it. A reason of its own for the 503, and a field in the reports, have not been tried.

**Test.** `the_status_shows_that_a_merged_range_refuses_keyed_writes` is expected to fail.
