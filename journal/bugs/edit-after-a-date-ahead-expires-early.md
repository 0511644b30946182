# A key that was being edited expired, if its put had given a date that was ahead

**Found by** a check of the fix for [puts with dates](put-with-a-date-expires-at-once.md), which had brought it in.

**How it showed.** Under a rule of 10 s, a key went within a second of its 14th append.

**Cause.** The attribute with the put's time counted while the value had the date that it names. But a later write inherits a date that is ahead.

**Fix.** It makes a value older only if that value's own write gave the date. From format 6 on, in a range that has rules, other writes also
drop it, since a restored copy would believe it again. Dropping it everywhere would need a mark of the format in every entry.
At first only a rule with a serial had them drop it, and a later check lost such a key at a mirror under a copied rule.

**Cost.** Such a value counts from its date, and so may go 15 minutes late, as in 0.5.0.

**Test.** `a_rule_counts_from_no_earlier_write_than_the_last_though_the_date_is_the_same`, seen to fail.
