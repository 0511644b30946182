# A part's HEAD got 200 where its GET got 206

**Found by** the checks of release 0.3.0 from outside.

**How it showed.** By just that status.

**Cause.** The library sets 206 for a get alone.

**Fix.** Any answer with `Content-Range` gets it.

**Cost.** A ranged `HEAD` gets 206 too.

**Tests.** `a_value_from_the_http_api_has_the_one_part_that_its_etag_claims`.
