# A put with its own date expired at once

**Found by** the round's opening check of rules and expiry, on 0.5.0.

**How it showed.** Under a rule of 30 s, a file was put with `Oncekv-Modified` to keep its date, 33 s earlier. It was gone 1 s later.
With a date from before the rule, it never went.

**Cause.** `Rules::expiry_unix_ms` took a value's date for the time of its write. That is wanted only for a restore.

**Fix.** From format 6 on, a put that gives a date and no `Oncekv-Restore` also stores its entry's time, and rules count from that.
A backup or a mirror doesn't carry that time, so a copy still goes by the date.

`Past::read_unix_s` nearly gives the put's time with no new field. It was not used: it is only an upper bound, and would bring
a value from just before a rule under it.

**Test.** `a_rule_counts_from_a_put_whatever_date_that_gives_unless_it_restores`.

**Cost.** About 12 bytes in the row of such a value, and 8 in each item in memory.
