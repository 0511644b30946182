# A whole save became a delta on a base whose drive was away

**Found by** a test on real processes, before drives were released. One node's drive died, and eight whole saves got 200. After a restart each got 503 for good.
With three nodes, two of which lacked a drive, the saves were readable on only one.

**Cause.** The leader had the base in its cache. It and its followers asked only whether the base was marked for repair, and a drive that is away marks nothing.
The simulator missed it, since its drives that are away always return, and it checks only then that each value can be read.

**Fix.** Deltas, tails, staged rows and borrowed blobs go by `Store::has_all_blobs`. A follower marks a base that it can't read, and fetches it before it acknowledges.

**Tests.** `a_save_builds_on_no_base_that_is_on_a_drive_which_is_away` and `a_follower_whose_drive_is_away_fetches_a_base_before_it_acknowledges_a_delta`. Each fails without its half of the fix.
