# Four S3 answers were unlike Amazon's, or the manual's

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| boto3 gave up on a put whose network had stalled | It got `IncompleteBody`, which no SDK retries | `RequestTimeout` | `a_body_that_stalls_gets_the_code_on_which_sdks_try_again` |
| A signed put in chunked transfer got 411 | `s3s` checks a SHA-256 only on a body of known length | It no longer sees such bodies, and we check the hash | `a_put_in_chunked_transfer_is_stored_only_as_it_was_signed` |
| boto3 showed an encoded `Prefix` from `ListObjects` | We followed Amazon's documents. botocore decodes that field in the other two listings only, so Amazon can't be encoding it | It is left as it is | `test_a_listing_echoes_its_prefix` |
| The manual promised that the AWS CLI's retries apply once, and one of 2.28 undid a later put | Version 2 has sent an invocation id only since June 2026 | The manual says so | None: without an id, a retry is a new call |
