# A keyed copy with other metadata got 200 and was dropped

**Found by** the check of the fixes to requests.

**How it showed.** Of two copies of an object onto itself under one `Idempotency-Key`, with different metadata, only the first applied.

**Cause.** A receipt compares only bytes, and the key was joined only with the source's name.

**Fix.** It is also joined with the metadata, the directive, the conditions and the checksum's algorithm.

**Rejected.** Joining it with all headers: dates and signatures differ between attempts.

**Cost.** None.

**Test.** `a_chosen_key_does_not_drop_a_copy_with_other_metadata` in `crates/s3/tests/wire/retries.rs`.
