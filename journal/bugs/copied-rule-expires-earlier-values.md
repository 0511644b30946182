# In a restore or a mirror, a rule still expired values from before it

**Found by** the author of [the fix at the source](clocks-decided-what-came-before-a-rule.md), by reading. A check of dates then showed that a
value can be dated 15 minutes ahead with no wrong clock, by following a date that a client gave.

**Cause.** A copied rule goes by dates, and was dated by two clocks.

**Fix.** A new rule is dated after the latest value that any node has stored. The source goes by serials, so that costs it nothing. The
test of a restored value's date has moved to its leader, which can tell it from a new put that gives a date.

Marking each copied value instead fails for those that were copied before the rule.

At first nodes remembered that date only until they restarted, and only up to 15 minutes ahead, so that a long leap would not
stop expiry in copies. That still lost keys there, which is worse.

**Cost.** In a copy, values that were put between a rule and its date don't expire by it. After a leap of all clocks that was corrected, that lasts as long as the leap.

**Test.** `a_rule_is_dated_after_all_earlier_values_for_the_sake_of_their_copies`, seen to fail.
