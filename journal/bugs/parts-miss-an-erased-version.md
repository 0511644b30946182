# A backup in parts had kept versions of different times

**Who found it.** The model of two sites (seed 4240).

**How it showed.** A version was destroyed during the backup, and then a rule was removed. The backup had the version, and not the rule.

**Cause.** It wrote no closing archive if no key had changed, and erasing a version is no change.

**Fix.** It writes one whenever a range has ever kept a version.

**Test.** `versions_that_are_destroyed_between_two_parts_are_in_neither`.

**Cost.** An idle cluster that keeps versions has its keys listed once more, as a busy one always had.
