# The sweep for stray lifecycles dropped a standby's versioning

**Found by** the check of this round's fixes, in its part on S3. It was in no release: the fix for hidden lifecycles brought it.

**How it showed.** A restore of 120 buckets exited 0, and 52 of them had no versioning.

**Cause.** A standby takes rules one at a time, and the buckets last. After a minute the sweep took the first rules for those of deleted buckets.

**Fix.** The sweep waits while more strays appear, and never drops versioning, which only keeps data. A restore that stands still for a minute between its rules and its buckets can still lose their lifecycles.

**Test.** `the_rules_of_a_restore_s_buckets_stay_while_more_come_and_their_versioning_for_good`, seen to fail. **Cost.** A deleted bucket's versioning may stay until its name is used again.
