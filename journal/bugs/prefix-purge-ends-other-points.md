# The purge of one account ended other accounts' points

**Found by** the round's opening check of the store.

**How it showed.** After `purge --prefix users/ada/`, a point of `users/bob/` got 410, and a `watch` of `users/cy/` ended.

**Cause.** Erasing a tombstone raises the one horizon of its whole range.

**Fix.** In format 6, the entry says in which folder it erases, and the range remembers such folders beside its horizon, also through merges. Scans and waiting readers go by the horizon of their own span.
All else, such as a mirror's tickets, still goes by the range's.

**What was rejected.** A digest of each shorter prefix, so that any span can be compared. That gives the name away, a byte at a time. There are only digests of whole folders, of 16 bits each.

**What failed.** At first a range remembered four folders, and forgot them at a merge, so that its stamps could stay a plain value. Five deleted accounts then ended everyone's points.

**The limit.** Beyond 1,000 folders within `changes.keep`, the oldest purge counts for the whole range. A row for each purge would end that, and would have to follow splits, merges, catch-up and salvage.

**Cost.** About 25 bytes in a range's stamps for each folder, until a later tombstone has expired.

**Test.** `the_purge_of_a_prefix_ends_only_the_points_of_spans_that_reach_into_it`, in the stories' `purge/shared.rs`, and the one after it. `a_point_outlasts_the_purge_of_another_folder_also_after_a_merge`.
