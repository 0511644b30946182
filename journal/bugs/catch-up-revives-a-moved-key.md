# A catch-up revived a moved key on one replica, and the replicas diverged

**Found by** a check of catch-up beside batches and splits.

**How it showed.** Under HEALTHY, one node served a key that had been moved away, and a value that had been overwritten. Conditions then ended differently on the replicas, and an acknowledged put was lost.
Two members had missed a split. The one that was further behind had copied the lower half, and led it, when the other came to copy that.

**Cause.** To hand on blobs across a split, a copy asks its leader for the keys beyond the range. That lists whatever the node has, here its stale keys. The copy wrote those over newer rows, and
noted all the same that the upper half was right up to its last entry. So that half compared only what had changed since.

**Fix.** Before it writes any key beyond its snapshot, a replica gives up its basis, so both halves compare every key. It writes only keys that it owns, and none of which it has a later item or tombstone,
since that row may have a last copy. Such a row keeps the listing's own `as_of`, by which `recover` chooses.

**Cost.** A replica that has missed both a split and a move into the upper half lists all the keys of both halves. It still fetches only the values that it lacks. Replicas that have diverged already show in `verify`.

**Test.** `a_catch_up_revives_no_key_that_its_leader_s_node_has_beyond_the_range`, in the stories' `batches/stale_halves.rs`.
