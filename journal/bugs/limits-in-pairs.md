# Two limits at once: long histories, and large batches on a full disk

**Found by** the test that takes the manual's limits together, and by a control of the round's cases that had failed once.

| How it showed | Cause | Fix |
|---|---|---|
| Destroying a key's versions, the oldest first, held other puts for seconds | Each request by an id walked the history from its newest version, on the threads that puts' lookups need | A node keeps a directory of ids for the last eight long histories that it was asked about |
| A batch of 1,000 long rows on a nearly full disk got 429 and 504 for up to 27 s, and only then 507 | Each of its entries fitted. The later ones waited for room that the earlier ones held | Its leader adds up all sections first, for each node |

**What was rejected.** A row from each id to its version: a new table for catch-up, salvage and `recover`, and a row more for each put.

**Cost.** Up to 16 MB for the directories. A batch's cost is worked out once more, with lookups only below about 1.5 GiB free.

**Tests.** `limit_pairs.rs` in the command's `cluster` tests. The stories `the_oldest_versions_are_read_and_destroyed_without_a_walk_for_each` and
`a_batch_of_many_entries_that_can_never_fit_is_refused_at_once`.

At first `limit_pairs.rs` passed without either fix, only more slowly, since its client insists. It now compares the nodes' CPU time for the oldest versions with that for the newest,
and wants the 507 within two tries.
