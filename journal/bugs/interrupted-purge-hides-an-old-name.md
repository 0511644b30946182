# An interrupted purge hides an old name from a later one

**Found by** the round's second check of the operator's tools.

**How it showed.** A file was moved from `inbox/` to `bob/`, and on to `ada/`. `purge --prefix bob/` was killed after its walk over the keys. After `rm -r ada`, `purge --prefix ada/` said OK, and the first name was still in the index.

**Cause.** The walk erases the records of moves out of the prefix (`erase_moves_from`, in `node/src/purge/old_names.rs`). Those of moves into it go only later, in `erase_moves` (`placement/src/purge.rs`). In between, the chain from `ada/` back is cut, and no range notes a move with no record.

**Fix.** The old names go first. If that step or an earlier one has failed, the walk keeps the records of moves out of the prefix.

**Test.** `a_purge_that_is_cut_short_or_fails_hides_no_old_name_from_that_of_another_prefix`.

**Cost.** None.

**Not covered.** A purge of all keys erases the records in key order, so it must be run to its end before one of a prefix. Ordering them would take all records in the command's memory.
