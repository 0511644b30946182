# A purge turned 1 MB of versions into 244, and filled the cluster

**Found by** the round's opening check of the store.

**How it showed.** A document of 500 KB had 1,000 versions. After a purge, puts got 507. With edits that took nothing more. With plain puts, the oldest version had to be gone.

**Cause.** The purge stored each version whole that had a tail, or whose base was no version any more. It asked for room only as any put does, and so went on until there was none.

**Fix.** A version stays as it is if the value that it was made from is a version that stays. A tail says which that is: the same blob, with the tail but for its last patch. Where several versions of a key
do have to be rewritten, the purge adds up their sizes first. It fails unless three times that, and a tenth of the disk, are free.

**Not built.** Storing the oldest survivor whole, and the others as deltas on it. A delta's base has to be on a majority first, under its own key, and repair and catch-up look for it there. So where a rule lets
versions expire, a full purge can still need far more room than the versions had. [A later fix](purge-stores-each-version-whole.md) ended that in format 6.

**Tests.** `a_purge_counts_the_kept_versions_and_rewrites_only_those_that_hold_an_erased_one` and `a_purge_in_format_5_whose_rewrites_would_fill_the_disks_fails_before_the_first`, in the stories' `purge/shared.rs`.
