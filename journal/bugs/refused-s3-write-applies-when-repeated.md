# A keyed S3 write that was refused applied when it was repeated

**Found by** the check of the fixes to requests.

**How it showed.** A put with `If-Match` and an `Idempotency-Key` got 412. The object got that ETag again, and the repeat got 200.

**Cause.** Such a write goes in rounds, each with its own receipt. A refusal's receipt looked like that of a lost race, so the repeat went
on to the next round.

**Fix.** A refusal also takes the next round, with a change of another kind that can't apply. A repeat meets that as a mismatch, and gets the
refusal. If another attempt took that round first, this one follows it instead of answering.

**Rejected.** A mark under a name of its own: another attempt could apply between its look at the mark and its write.

**Cost.** A second small write for each such refusal. A full store [needed more](full-store-forgets-a-refusal.md). [Copies and completions](refused-copy-applies-when-repeated.md) had the same bug.

**Test.** `a_refused_write_stays_refused_when_its_etag_comes_back` in `crates/s3/tests/wire/retries.rs`.
