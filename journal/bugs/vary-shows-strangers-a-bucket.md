# `Vary` shows strangers that a bucket exists

**Found by** the round's second check of clients.

**How it showed.** An unsigned get with no `Origin` gets 403 for any private name. That refusal has a `Vary` header only if the bucket exists and has CORS rules. So does a refused preflight. The changelog says that strangers can't tell which buckets exist.

**Cause.** `invite` in `s3/src/lib.rs` adds `Vary` before the request is admitted, and only for a bucket with rules.

**Fix.** Every refusal has that header.

**Tests.** `a_refusal_does_not_show_that_a_bucket_has_cors_rules`.
