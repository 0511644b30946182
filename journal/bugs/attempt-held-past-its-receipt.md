# An attempt that was held past its receipt applied again

**Found by** the checks before release 0.3.0, whose manual only warned of it.

**How it showed.** A proxy held a first attempt. The second was applied, and the key was then deleted. After 12 minutes the first arrived,
and brought the value back.

**Cause.** Receipts last 335 to 670 s, and no node looked at how old a request says that it is.

**Fix.** A keyed write is refused if its `Date`, or the time of its S3 signature, is over five minutes old. Any later attempt was applied
after it was sent, so within those five minutes the receipt still stands.

The Rust client dates each keyed attempt by the cluster's clock, which comes with routes and with that refusal. Until it has heard that it
uses its own, so a slow clock costs one attempt. Before its first stream, which may not be sent twice, it asks.

**What stays open.** A request that has no date, as through a presigned URL, or whose client's clock is fast by more
than 35 s. For those no fix is possible with bounded state: a held attempt is then the same bytes, on a new connection, as a first attempt
that was sent just now, and only a record that is kept for ever could tell them apart.

**Rejected.** Keeping receipts for the 15 minutes of a signature: three times their space, and no help for HTTP. Having the Rust client send
only its own time: one wrong clock, on a client or a node, would then fail all of its writes.

**Cost.** An S3 client whose clock is 5 to 15 minutes slow now has its keyed writes refused, with the error that names the clock.

**Tests.** `an_attempt_that_was_held_for_longer_than_a_receipt_lasts_is_refused`, `crates/client/tests/dates.rs`, and a row in
`a_body_is_stored_only_as_its_headers_describe_it`.
