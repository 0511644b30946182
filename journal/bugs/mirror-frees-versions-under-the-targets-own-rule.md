# A mirror destroyed versions under a rule of its target's own that kept no more than the source's

**Found by** a check of the fixes to copied rules, before their release.

**How it showed.** The source freed its versions with a short rule between two sweeps, and the target lost its own.

**Cause.** An earlier fix spared them only while the target's rule kept more, so that sites with the same rules would still destroy together.

**Fix.** They are always spared. One that the source has a tombstone for is a conflict.

**Test.** `a_rule_that_both_sites_were_given_keeps_the_target_s_versions_until_overwrite`.
