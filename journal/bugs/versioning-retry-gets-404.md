# A repeated change of a bucket's rules got 404

**Found by** the round's opening check of rules, versions and S3.

**How it showed.** A 200 became `NoSuchBucket` once the bucket had been deleted.

**Cause.** The call looked for its bucket before its receipt.

**Fix.** The bucket is judged with the write, after the receipt.

**Cost.** None.

**Tests.** `a_repeated_change_of_a_lifecycle_gets_its_answer_though_the_bucket_is_gone`.
