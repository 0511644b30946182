# S3 refused requests that ask for nothing, and one error had no message

**Found by** trying other software against 0.6.0.

**How it showed.** `mc mirror -a` copied nothing and exited 0, since its listing has `metadata=true` and got 501. So did a put with an empty `x-amz-tagging`, which some SDK users always send.
And git-annex hid a wrong signature behind "Missing error Message".

**The cause.** Whatever is not on the list of what an operation takes is refused, and these were not on it. The library writes `SignatureDoesNotMatch` with no message.

**The fix.** The empty header is taken anywhere, and MinIO's two hints on the reads that they go with. Tags themselves are still refused. Any error that lacks a message gets one where its request's id is added.

**Tests.** `an_empty_list_of_tags_is_taken_and_no_other`, `a_read_that_asks_for_minio_s_further_fields_gets_the_plain_answer`, and `a_listing_takes_only_a_version_4_signature`.
