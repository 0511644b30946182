# A switch loses an acknowledged change of a bucket

**Found by** the round's second check of the operator's tools.

**How it showed.** One of the source's three nodes was paused for the five seconds of a `--switch`. A `DeleteBucketPolicy` waited on it, and got 204 once it ran again, at a site that was locked by then.
The other site never heard of that, and the mirror back brought the policy back. Anyone could read the bucket at both.

**Cause.** `refuse_in_copy` (`access/src/locks.rs`) asks the system range only if the node's own copy of the rules has a lock. `spread_rules` gives up on a node that is silent, and nothing ties the write of the list of buckets to the lock.
By reading, creating or deleting a bucket and changing its CORS rules have the same gap.

**Fix.** A client's change of a bucket reads the rules afresh between its read of the list and its conditional write, and a lock writes that list before it is answered. So the change is before the lock, or fails.

**Cost.** One more read for each change of a bucket, and one more write for each lock.

**Test.** `a_node_that_was_paused_while_a_bucket_was_locked_does_not_change_it` (`cli/tests/cluster/mirror/settings.rs`).
