# A date that a client gave held for a later value, once that date had come

**Found by** reading the rules for [dates in format 5](../stamps.md), before any release had them.

**How it showed.** A value was restored with a date over 15 minutes ahead, and replaced. When that date came, its key was put in that very second. The restored value's `Last-Modified` then held for the new one.

**Cause.** A key's bound on its earlier dates leaves such a date out, so that the values in between have dates that hold. Nothing brought it back.

**Fix.** The key's past keeps the earliest date that was left out. A value that is dated then or later is judged by the bound on all dates. No other row grows.

**Rejected.** Refusing such a date would fail the restore of a backup from a cluster whose clock ran fast. Counting it at once would spoil every date of the key until then.

**Test.** `a_given_date_that_was_far_ahead_does_not_hold_for_a_value_that_is_put_in_that_very_second`, and the search of all orders of four puts, which now has such a date.
