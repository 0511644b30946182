# A retried change of tags names no version

**Found by** the round's first check of clients, and its record of clients that race on a versioned bucket.

**How it showed.** Behind a proxy that lost answers, boto3's `PutObjectTagging` and `DeleteObjectTagging` gave no `VersionId` in 593 retried calls. Every call that was not retried named it. The tags were applied once. Without the id, a caller can't tell which version has them.

**Cause.** `set_tags` in `s3/src/tags.rs` gives `None` when it finds another attempt's receipt, which doesn't hold the id.

**Fix.** The receipt keeps the id as its answer, also when the tags were the same and nothing was written.

**Tests.** `a_retry_names_the_version_that_its_first_attempt_did`.
