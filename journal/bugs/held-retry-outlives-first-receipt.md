# A held retry of the Rust client applied again

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** An append was applied, and its answer lost. A retry was made 225 s later, and a proxy held that for 290 s. It appended again.

**Cause.** [Each attempt had its own date](attempt-held-past-its-receipt.md). That covers the receipts of later attempts, but not those of earlier ones.

**Fix.** Once an attempt may have been applied, the client gives all later ones its date. It makes none after 240 s, so they have a minute to arrive.

**Cost.** None.

**What stays open.** S3's SDKs sign each attempt anew, so a retry of theirs that is both late and held can still apply twice.

**Test.** `a_retry_has_the_date_of_the_attempt_that_may_have_been_applied` in `crates/client/tests/dates.rs`.
