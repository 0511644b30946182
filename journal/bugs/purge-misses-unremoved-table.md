# A purge passed over a table that could not be removed

**Found by** the round's opening check of storage and cleanup.

**How it showed.** Removals failed with `EIO` for 18 s, during a merge. Later a key was deleted, and `purge` said OK while the old table still
had its name and value.

**Cause.** A failed removal was logged, and the table forgotten.

**Fix.** The index remembers each such file, and tries again every 5 s. A compaction removes them, or fails.

**Rejected.** Listing the folder and removing what the manifest lacks: a commit may be writing such a table just then.

**Cost.** None.

**Test.** `a_compaction_succeeds_only_once_a_table_that_could_not_be_removed_is_gone`.
