# A restored increment left a bucket public

**Found by** the round's opening check of copies.

**How it showed.** An empty cluster got a backup, and then an increment from after the bucket's policy had been removed and a private object put. The restore exited 0, and anyone could read the object.

**Cause.** Only a standby took a backup's record for a bucket that existed. Nothing compared the two.

**Fix.** A seal's mark has a digest of the backup's buckets. If the cluster's are still those, they become the next backup's. Otherwise the restore names each that differs, and fails. A failure at the end would come after the objects were public, so a policy that only the cluster has stops it before any value.

**Test.** `a_bucket_follows_its_chain_and_one_that_has_been_changed_here_is_named`, seen to fail.
