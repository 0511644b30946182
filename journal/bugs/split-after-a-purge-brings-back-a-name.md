# A split just after a purge wrote a deleted name to every disk

**Found by** a black-box case that failed in 8 of 30 runs.

**How it showed.** After a purge that said OK, each node's journal had a split at the name of a deleted upload.

**Cause.** A busy range splits among the keys of its latest requests, whether or not they still exist. The deletes and the purge itself made it busy. The purge checks the bounds last, but a split could come after that.

**Fix.** A node forgets those keys before it brings its replicas up to date for the purge. An earlier split is then in time for the check.

**Cost.** After a purge, a range needs twelve more requests before it can split for its load. A client that goes on asking for a deleted key can still make it a bound.

**Test.** `a_split_after_a_purge_is_not_at_a_key_that_was_busy_before`.
