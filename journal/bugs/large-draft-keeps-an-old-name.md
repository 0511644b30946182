# A large value's earlier draft keeps its old name from a purge

**Found by** the round's check of the fixes to `purge`.

**How it showed.** A file of 17 MiB was saved twice in `inbox/`, moved to `ada/`, and deleted. `purge --prefix ada/` said OK, and the node's files still had the old name. With 25 s before the purge they didn't. Release 0.7.0 does the same.

**Cause.** The first draft's bundle has yet to be collected, and its record and pieces name only the old key. So the purge of the prefix passed over it, and the collector later wrote that name to the log again.

**Fix.** The purge already finds the old names, by the records of moves. It now has the front end collect the dead bundles of those too, which it names by their checksums. With over 2,000 names it collects all dead bundles, and so does a front end of 0.7.0, which ignores the names.

Collecting all after any move would have been one line. But renaming a temporary file is common, so most purges of one account would have broken other accounts' reads of values that had just been replaced.

**Test.** `the_purge_of_a_folder_erases_the_large_drafts_that_a_value_had_before_it_was_moved_into_it`, and `a_purge_of_old_names_takes_their_dead_pieces_and_no_other_key_s`.

**Cost.** A second walk over the records of large values, if any value has been moved into the prefix.

**Not covered.** An S3 upload to an old name that is still open stays, like any outside the prefix.
