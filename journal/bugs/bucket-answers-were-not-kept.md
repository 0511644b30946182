# A keyed S3 call that its bucket had decided was judged anew

**Found by** the last check of the record of requests. Release 0.3.0 has it too.

**How it showed.** A put or a delete got `NoSuchBucket`, or a bucket's deletion `BucketNotEmpty`. Its repeat then wrote or deleted what another client had made.
A repeated `CreateBucket` brought back a deleted bucket, and the repeat of an applied put got 404.

**Cause.** The bucket was looked at before any receipt was read or left, and a call that changed no bucket wrote nothing.

**Fix.** A put, copy or delete looks for its bucket once it has its names, and keeps `NoSuchBucket` [like any refusal](refused-copy-applies-when-repeated.md). A call
that leaves a bucket as it is leaves a mark for its answer, and looks for such marks first. They are on the key `BUCKET/`, which no object can have.

**Rejected.** Marks in the system range: rclone creates its bucket before it uploads, and would then fail while that range is down. Keeping the answers of parts, completions
and aborts: an upload goes with its bucket, so no repeat of those can apply.

**Cost.** A small write for each such answer, and two reads for each keyed change of a bucket. That now needs the range of `BUCKET/` too. A malformed write to a missing
bucket gets its 400 before the 404.

**Tests.** The last three in `crates/s3/tests/wire/refusals.rs`.
