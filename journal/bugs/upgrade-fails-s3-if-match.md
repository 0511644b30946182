# During an upgrade, a current ETag got 412

**Found by** a later check of the operator's tools.

**How it showed.** boto3's `download_file` failed for a value that had been put through HTTP, when its requests went to nodes of both releases.

**Cause.** An upgraded node gave out the [new spelling](etag-claims-parts.md) at once, and 0.3.0 takes only its own.

**Fix.** The old spelling is given until format 4 is active. `If-Range` now takes both, as the other conditions did.

**Cost.** The fix for the count of parts waits for `finish-upgrade`.

**Test.** `an_etag_keeps_its_old_spelling_until_the_upgrade_is_finished` in `crates/s3/tests/wire/outlooks.rs`.
