# A date condition held for an object that had changed

**Found by** the round's opening checks of S3 and of the record of requests, and the check that followed up their leads.

**How it showed.** `If-Modified-Since` gave 304 for a replaced object, and a put with `If-Unmodified-Since` overwrote an acknowledged one.
It took two writes in one second, a commit of some seconds, or a leader with a slow clock.

**Cause.** A write was dated by its leader's clock before it queued, whatever the key's last date was, and conditions trusted that date.

**Fix.** `types/dates.rs` has the one rule, for both APIs. A write is dated in a later second than the value it replaces, or else marked as
sharing that one's. A date within 15 s after a replacing write proves nothing. The marks are in the milliseconds, so they need no format,
and a backup keeps them. The leader remembers the keys that it has just dated, for puts that overlap or follow a delete.

Pongs now carry the time of day, and a leader whose clock is over 2 s behind most of those it knows, or a minute ahead, uses theirs.
A cluster of one node, or one where most clocks are wrong, has no better time to go by.

**Rejected.** Adding a second to every write: a busy key's date would run away. Never trusting an equal date: downloads that resume with
`If-Unmodified-Since` would always fail. Having reads wait for dated writes: a follower doesn't know their keys. The cluster's time: one
fast clock moves it for good.

**Cost.** Each put looks at its key's record if that is in memory, and at one small table. A time may be up to 2 s ahead. A date shortly
after an overwrite gets 200 or 412, where it got 304 or 200. One in a thousand values from before has the mark by chance, so that its own
`Last-Modified` doesn't hold for it. A client that passes the `Date` of a read from the very second of a later write can still get 304, as
HTTP allows.

**Since then.** A key's second write in one second [is no longer dated in the next](objects-dated-ahead.md).

**Tests.** The stories in `dates.rs`, `a_date_that_was_read_holds_only_until_the_next_write`, and
`a_date_does_not_let_a_write_past_another_of_the_same_second`. That one expected a date 2 s after an overwrite to pass, and now expects 412
at 5 s and 200 at 20 s.
