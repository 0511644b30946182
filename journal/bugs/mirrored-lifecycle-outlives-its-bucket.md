# A mirrored lifecycle outlived its bucket

**Found by** the round's opening check of plain use, in release 0.5.0.

**How it showed.** The source had made the bucket anew. After a switch and the bucket's deletion, the lifecycle deleted 20 keys at a site that showed no rule.

**Cause.** The target kept its bucket's date, and got rules with the source's. A deletion drops only the rules with its bucket's date.

**Fix.** Copied rules get the date of the target's bucket. The mirror mends those that have another.

**Test.** `the_rules_of_a_bucket_that_its_source_has_made_anew_go_with_it`.
