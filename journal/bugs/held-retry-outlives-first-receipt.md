# A held retry of the Rust client applied again

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** An append was applied, and its answer lost. A retry was made 225 s later, and a proxy held that for 290 s. It appended again.

**Cause.** [Each attempt had its own date](attempt-held-past-its-receipt.md). That covers the receipts of later attempts, but not those of earlier ones.

**Fix.** Once an attempt may have been applied, the client gives all later ones its date. It makes none after 240 s, so they have a minute to arrive.

**Cost.** None.

**What stays open.** S3's SDKs sign each attempt anew, so a retry of theirs that is both late and held can still apply twice.
`so_is_a_held_retry_that_was_signed_anew` shows it, and is expected to fail. Such a retry says nothing of its first attempt's time, and the receipt is gone. That leaves two ways:

- Refuse a retry that has no receipt and is over 35 s old, which is how long a receipt outlasts the five minutes. But a retry looks the same if its client's clock is that slow,
  or if nginx has taken that long to gather its body. Each failover would then end such clients' transfers with 403.
- Keep receipts for ten minutes. That doubles their room in the index, and every wait that depends on them. It too fails for an SDK that retries for over five minutes.

**Test.** `a_retry_has_the_date_of_the_attempt_that_may_have_been_applied` in `crates/client/tests/dates.rs`.

**Since then** what stays open here has been [checked, and is a limit](../limits.md) in the manual. Its test is gone.
