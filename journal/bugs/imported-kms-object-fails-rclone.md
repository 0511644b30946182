# An imported ETag passed for an MD5 that it was not

**Found by** the round's opening review of the code.

**How it showed.** rclone called an object from a bucket with a key service "corrupted on transfer".

**Cause.** The import kept an ETag that only looks like an MD5, without the header that says so. `--no-md5` kept such ETags too.

**Fix.** An ETag of that form is kept only if the bytes have been checked against it. Otherwise the object gets one with a dash, and the summary counts it.

**Test.** `an_etag_that_only_looks_like_an_md5_is_replaced`, seen to fail.
