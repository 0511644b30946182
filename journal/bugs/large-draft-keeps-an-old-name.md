# A large value's earlier draft keeps its old name from a purge

**Found by** the round's check of the fixes to `purge`.

**How it showed.** A file of 17 MiB was saved twice in `inbox/`, moved to `ada/`, and deleted. `purge --prefix ada/` said OK, and the node's files still had the old name. With 25 s before the purge they didn't. Release 0.7.0 does the same.

**Cause.** By reading: the first draft's bundle has yet to be collected, and its record names only the old key. So the purge of the prefix leaves it, and the collector later writes that name to the log again.

**Open.** `cases/large-draft-keeps-an-old-name.py` shows it.
