# An interrupted purge hides an old name from a later one

**Found by** the round's second check of the operator's tools.

**How it showed.** A file was moved from `inbox/` to `bob/`, and on to `ada/`. `purge --prefix bob/` was killed after its walk over the keys. After `rm -r ada`, `purge --prefix ada/` said OK, and the first name was still in the index.

**Cause.** The walk erases the records of moves out of the prefix (`erase_moves_from`, in `node/src/purge/old_names.rs`). Those of moves into it go only later, in `erase_moves` (`placement/src/purge.rs`). In between, the chain from `ada/` back is cut, and no range notes a move with no record.

**Open.** `cases/interrupted-purge-hides-an-old-name.py` shows it.
