# A token could read its bucket's lifecycle, with other users' prefixes

**Found by** trying a token on each operation of S3.

**Cause.** Reading a bucket's lifecycle or its CORS rules asked only for some key in the bucket.

**Fix.** Both need an access key, as its policy does.

**Test.** `a_token_signs_chunks_only_within_its_prefix_and_sees_no_rules`.
