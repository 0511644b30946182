# A mirror took its own rule for a conflict

**How it showed.** Kill a mirror as it copies a rule, and change the rule at the source again. The target kept the old one, and went on expiring keys by it.

**Cause.** The mirror noted a record's digest only after it had written the record.

**The fix.** It also notes the digest before.

**Test.** `a_rule_still_follows_the_source_s_after_a_mirror_died_as_it_wrote_that`.
