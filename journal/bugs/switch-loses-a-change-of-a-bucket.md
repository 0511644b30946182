# A switch loses an acknowledged change of a bucket

**Found by** the round's second check of the operator's tools.

**How it showed.** One of the source's three nodes was paused for the five seconds of a `--switch`. A `DeleteBucketPolicy` waited on it, and got 204 once it ran again, at a site that was locked by then.
The other site never heard of that, and the mirror back brought the policy back. Anyone could read the bucket at both.

**Cause.** `refuse_in_copy` (`access/src/locks.rs`) asks the system range only if the node's own copy of the rules has a lock. `spread_rules` gives up on a node that is silent, and nothing ties the write of the list of buckets to the lock.
By reading, creating or deleting a bucket and changing its CORS rules have the same gap.

**Open.** `cases/switch-loses-a-change-of-a-bucket.py` shows it.
