# pyarrow's empty put, and its delete through a proxy, still applied twice

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** As [before](libcurl-resends-a-first-attempt.md), a resend undid a later put. Release 0.3.0 was right in both cases.

**Cause.** A request with `Expect` was held never to be resent, but an empty body gets no `100 Continue`. And nginx opens a new connection for
each request, so both sendings were of one kind.

**Fix.** Only a put with `Expect` and some bytes is exempt. Where headers show a proxy, the connection tells nothing, and the later of two
first attempts of one second counts as a retry.

**Rejected.** Taking every twin on a new connection for a resend: forked workers with no proxy would get 504 for copies and empty puts.

**Cost.** Behind a proxy, a forked worker's call gets 504 if another with its id and headers was signed in that second, and the object
is not as it would leave it. nginx drops `Expect`, so there each put of that SDK leaves a mark too.

**What stays open.** A proxy that keeps its connections and adds no header.

**Tests.** `libcurl_s_resend_of_an_empty_put_is_a_retry` and the next one in `crates/s3/tests/wire/shared_ids.rs`.
