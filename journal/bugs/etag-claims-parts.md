# An HTTP value's ETag claimed parts that it lacked

**Found by** the checks of release 0.3.0 from outside.

**How it showed.** S3 clients read what follows an ETag's dash as the count of parts, and s3fs asks for each. They found a hexadecimal
serial there.

**Cause.** The ETag was the version with a dash for its dot.

**Fix.** It is the version and `-1`. Conditions still take the old spelling, which clients may hold.

**Rejected.** No dash at all: some clients then compare the ETag with the body's MD5.

**Cost.** Such values' ETags change once, so a tool that compares them may fetch each again.

**Tests.** `a_value_from_the_http_api_has_the_one_part_that_its_etag_claims`.
