# `recover` lost one of two values that had been moved to the same name

**Found by** a test of real nodes: `draft-1` was moved to `doc` and on to `archive`, and then `draft-2` to `doc`. The survivor was behind in the range of `doc`, and retained both.
After `recover`, ten of ten second drafts had no name, though their old ones were free. If the second move replaced the first, `doc` had the replaced value.

**Cause.** The old names' range was forced first. It found the new name free, and left both values for that one's range, which could take only one. A put in that range's log did the same.
`--missed-moves` excused any lost value that had shared a name with another.

**Fix.** Each forcing assigns names to all retained values, in all ranges, and takes its own part of that. The latest move gets a name that several want, and the others go back.
All logs are [applied before](recover-forces-a-move-s-target-before-its-source.md), so each forcing comes to the same answer. The simulator now excuses a loss only if one of the value's old names is taken.

**Wrong guess.** A value whose old name is taken was to come first. But a forcing may give that name to a third value, and the next then ranks them otherwise: seed 9000952.

**Tests.** `of_two_values_that_were_moved_to_one_name_the_later_gets_that_and_the_other_its_old_name`, `a_moved_value_gets_its_old_name_if_a_put_that_the_survivor_has_only_logged_takes_the_new_one`.
