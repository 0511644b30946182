# A mirror with a prefix's key removed the target's empty bucket

**Found by** a check of the mirror under faults, in release 0.5.0.

**How it showed.** A later save got 404 through S3.

**Cause.** The source hides a bucket from a key that covers only a part of it, and the mirror took that for its deletion.

**Fix.** It removes no bucket that is wider than its prefix.

**Test.** `a_mirror_removes_no_bucket_that_is_wider_than_its_prefix`.
