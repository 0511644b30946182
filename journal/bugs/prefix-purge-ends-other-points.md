# The purge of one account ended other accounts' points

**Found by** the round's opening check of the store.

**How it showed.** After `purge --prefix users/ada/`, a point of `users/bob/` got 410, and a `watch` of `users/cy/` ended.

**Cause.** Erasing a tombstone raises the one horizon of its whole range.

**Fix.** In format 6, the entry says in which folder it erases, and the range remembers the last four such folders beside its horizon. Scans and waiting readers go by the horizon of their own span.
All else, such as a mirror's tickets, still goes by the range's.

**What was rejected.** A digest of each shorter prefix, so that any span can be compared. That gives the name away, a byte at a time. There are only digests of whole folders, of 16 bits each.

**Left.** A fifth folder, or a merge, makes the oldest purge count for the whole range. A reader that has scanned since that purge is not affected. A row for each purge would end that, and would
have to follow splits, merges, catch-up and salvage.

**Cost.** About 110 bytes more in each range's stamps.

**Test.** `the_purge_of_a_prefix_ends_only_the_points_of_spans_that_reach_into_it`, in the stories' `purge/shared.rs`.
