# Attempts on both sides of `finish-upgrade` both applied

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** libcurl's resend came just after the command, or a slow first attempt from before it ended after its retry. Each undid a later put.

**Cause.** A call's [name changes with the format](upgrade-lets-s3-retry-apply-twice.md). Only a numbered retry looked under both, and only as it arrived.

**Fix.** Whatever may be a resend looks under both too. An attempt that got the old name gets 503 if the format has risen by the time that it would
write. That holds for a keyed copy as well.

**Rejected.** Marks for every attempt in format 3: a plain retry would then get 504 where it now succeeds.

**Cost.** Such a put or copy that is under way at `finish-upgrade` must be sent again, which SDKs do. A delete or copy of the SDK for C++ makes one more read.

**What stayed open.** Nodes learn of the format at slightly different moments. Two attempts that overlapped within that time could still have two names.
That took format 3, in which no node runs since 0.5.0. A call has one name in formats 4, 5 and 6.

**Tests.** `a_resend_after_an_upgrade_meets_the_attempt_before_it` and the next one in `crates/s3/tests/wire/outlooks.rs`.
