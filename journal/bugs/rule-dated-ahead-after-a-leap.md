# A new rule was dated ahead after a corrected leap (partly open)

**Found by** reading, and shown in the simulator.

**How it showed.** All clocks are a day fast for one put, and are set right. An expire rule on any prefix is then dated a day ahead. That day's values never expire in a restore or a mirror.

**Cause.** Copies go by dates, and must spare what came before the rule. So a rule was dated after the latest value on any node.

**Fix.** If that is over 10 s ahead, a scan of the prefix gives the date instead. It costs nothing otherwise. At first it read only one page, so a prefix of 1,000 keys had the bug still.

**From format 7,** mirrors, standbys and restores into an empty cluster copy the serials, and so go by no date.

**Still open** for a restore among a cluster's own rules, or from an earlier archive, if the prefix has a value from the leap, or takes over 3 s to scan. No single date parts such values from the later ones, and keeping data is the safe side.

| Option | Why not |
|---|---|
| Give the rule the stretch of dates that the leap covered, and spare only that | A target in format 5 drops the field, so the two sites' rules would differ for good |
| Say in each value whether it is under the rule | Backups and mirrors carry only attributes, and those may be at their limit |
| Refuse the rule until that date | A wrong year would then keep the source from expiring too, where now only its copies are late |
| Mark the later values by their dates' milliseconds | One in 1,000 of the leap's values would have the mark, and go early |

**Tests.** `a_rule_holds_in_copies_though_a_leap_has_dated_a_key_of_another_prefix`, seen to fail, and the story after it; `a_mirrored_rule_that_is_dated_ahead_expires_just_the_values_that_it_does_at_its_source`. `a_rule_holds_among_another_cluster_s_rules_though_a_leap_has_dated_one_of_its_own_keys` is expected to fail.
