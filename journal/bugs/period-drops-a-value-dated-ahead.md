# Under `--every`, a period's last value was dropped if its date was ahead

**Found by** reading the code.

**How it showed.** A value was put in one period, with a date in the next, which it had been given or had inherited. The first overwrite in that next period kept nothing.

**Cause.** A value's period went by its date.

**Fix.** From format 6, it is also kept if it may have been written in an earlier period. A put that gives a date stores its own time. An inherited date is a whole second, at most 15 minutes ahead,
and under a period no other date is one: it gets a millisecond more. A field with the write's time would have made rows longer.

**What failed.** The first fix kept every value with an inherited date, so a busy key soon had 10,000 versions. The check of the fix found that. Such a value now counts as of this period if the version before it was replaced in this one.

**Cost.** One more field in a command's `Keep`. While a key's date is ahead, one more value may be kept in each period. So may one in a thousand values from before the rule.

**Tests.** `a_period_s_last_value_is_kept_though_its_date_is_in_the_next`, seen to fail, and `a_period_keeps_no_value_for_having_been_put_on_a_whole_second`.
