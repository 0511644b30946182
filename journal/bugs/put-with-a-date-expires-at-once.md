# A put with its own date expired at once

**Found by** the round's opening check of rules and expiry, on 0.5.0.

**How it showed.** Under a rule of 30 s, a file was put with `Oncekv-Modified` to keep its date, 33 s earlier. It was gone 1 s later.
With a date from before the rule, it never went.

**Cause.** `Rules::expiry_unix_ms` took a value's date for the time of its write. That is wanted only for a restore.

**Fix.** From format 6 on, a put that gives a date and no `Oncekv-Restore` gets an attribute with its leader's time, and rules count from that.

The first fix kept that time in a new field of `Stamped`. Backups and mirrors don't carry that, so a copy would have expired the
value before its source did. `Past::read_unix_s` was not used either: it is only an upper bound.

**Tests.** `a_rule_counts_from_a_put_whatever_date_that_gives_unless_it_restores`, and
`a_restored_value_still_counts_from_the_put_that_gave_it_another_date`.

**Cost.** About 50 bytes of such a value's attributes, which clients can see.
