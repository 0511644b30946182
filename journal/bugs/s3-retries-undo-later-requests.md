# Retries of copies, parts and bucket changes undid later requests

**Found by** the round's opening check of S3, and the check that followed up its leads.

**How it showed.** After a lost answer, boto3's retry brought back old metadata, an old part, old CORS rules or a deleted bucket, or deleted
a bucket that had been made again. The retry of an applied copy got 422 if its source had changed.

**Cause.** These writes had no idempotency key. A copy's receipt compares the bytes, which the retry reads anew.

**Fix.** Every call that changes something writes with its key, and one that loses a race goes on under a numbered one. A refused copy or
abort looks for its receipt, and a change of the buckets looks first. Where the body can't tell a repeat, a key that the client chose is
joined with what the call asks for, so that reusing it drops nothing. A large part's record now has its MD5 as its value, for the receipt to
compare.

**Rejected.** Keeping recent ids in the list of buckets: it would grow, and 0.3.0 would drop them. `CreateMultipartUpload` has no key, as
its retry only leaves an empty upload for the sweep.

**Cost.** A receipt for each such call. A repeated copy has no ETag if what it wrote has been replaced and its source has changed too.

**Tests.** In `crates/s3/tests/wire/retries.rs`, the four that begin with `a_retried_`, and
`a_chosen_key_does_not_make_one_copy_stand_for_another`.
