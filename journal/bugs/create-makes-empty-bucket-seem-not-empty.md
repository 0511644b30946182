# An empty bucket got `BucketNotEmpty`

**Found by** the round's opening records of requests.

**How it showed.** 8 of 10 deletions of a bucket that never had an object were refused so, beside a loop of `CreateBucket`. A put whose condition failed did the same.

**Cause.** Both cleared the deletion's mark, and the deletion took a lost mark for an object.

**Fix.** A `CreateBucket` that finds the bucket comes before the deletion, and leaves its mark. A deletion that has lost its mark looks again, up to three times, and then gets 503. Only an object that it has seen makes it `BucketNotEmpty`.

**Test.** `a_bucket_is_deleted_beside_calls_that_store_no_object`, seen to fail.
