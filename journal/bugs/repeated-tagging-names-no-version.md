# A repeated change of tags names no version (open)

**Found by** the round's record of clients that race on a versioned bucket.

**How it shows.** `PutObjectTagging` answers with the `x-amz-version-id` that it has tagged. A retry, from boto3 or with `Idempotency-Key`, gets 200 without it, though the manual promises the first answer.
So after a lost answer, a client that races with puts can't tell which version has its tags. They are applied once.

**The cause.** `set_tags` (`s3/src/tags.rs`) gives the id only to the attempt that writes. The receipt doesn't hold it, as a copy's does.

**Open.** The case of the same name shows it.
