# Kept versions of the key `BUCKET/` broke listings, and kept the bucket

**Found by.** The round's third check of clients and connectors.

**How it showed.** `DeleteBucket` got 409 for good, and a page of versions could end with an empty key marker.

**Cause.** A bucket's objects begin just after that key, and so before its kept versions.

**Fix.** A listing of versions ends before them, or steps over them. To begin the span after them would have hidden every object whose name begins with a zero byte. It costs one more scan in such a bucket.

**Test.** `the_versions_of_a_bucket_s_own_key_fill_no_page_and_keep_no_bucket`, seen to fail.
