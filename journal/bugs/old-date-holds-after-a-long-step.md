# An old date held after a restore, or after the clocks were set back by over 15 minutes

**Found by** reading, while dates were [designed anew](../stamps.md).

**How it showed.** A value replaced one with a later date, and that later date then counted as "not modified since".

**Cause.** A date's milliseconds could only speak of the 15 s after it. So a put had to be dated after its predecessor, and a restored or far earlier one could not be.

**Fix.** From format 5 on, an item keeps bounds on its key's earlier dates.

**Tests.** `no_date_that_was_read_holds_after_all_clocks_are_set_back_by_an_hour` and `a_date_that_was_read_does_not_hold_for_an_older_value_that_is_restored`.
