# A bucket that was made during a restore lost its versioning

**Found by** a reading of the code.

**How it showed.** The restore succeeded, and later ones took the versioning for removed on purpose.

**Cause.** A restore writes the rules before the buckets, and `CreateBucket` drops rules that belong to no bucket.

**Fix.** The restore reads the rules again once the buckets are there. It fails for any that is missing, and the next one adds that.

**Test.** `a_restore_fails_if_a_client_makes_its_bucket_between_the_rules_and_the_buckets`.
