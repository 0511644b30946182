# A queued S3 attempt could outlive the caveat of lost receipts

**Found by** reading the change that takes a first attempt of the SDK for JavaScript for up to 15 minutes. It was never released.

**How it would show.** Such an attempt is overtaken by its retry. Damage then takes the retry's receipt from every copy, and `recover` merges them. Six minutes later the
first attempt arrives, and applies over later writes.

**Cause.** A retry's receipt has three lives, and the [caveat](repeat-whose-receipt-all-lost.md) that stands in for lost receipts had one.

**Fix.** A merged range also gets a long caveat, which refuses only writes that say that they are late. Making the one caveat longer would have refused all keyed writes for 17 minutes.

**Test.** `a_late_write_is_refused_for_as_long_as_a_long_receipt_would_have_lasted`, which fails without the fix.
