# A new rule was dated ahead after a corrected leap

**Found by** reading, and shown in the simulator.

**How it showed.** All clocks are a day fast for one put, and are set right. An expire rule on any prefix is then dated a day ahead. That day's values never expire in a restore or a mirror.

**Cause.** Copies go by dates, and must spare what came before the rule. So a rule was dated after the latest value on any node.

**Fix.** If that is over 10 s ahead, a scan of the prefix gives the date instead. It costs nothing otherwise. At first it read only one page, so a prefix of 1,000 keys had the bug still.

**From format 7,** mirrors, standbys and restores into an empty cluster copy the serials, and so go by no date.

**That left** a restore among a cluster's own rules, and one of a prefix's backup, if the prefix has a value from the leap, or takes over 3 s to scan. No single date parts such values from the later ones.
Nor did the restored rule hold for new puts at that cluster until its date.

**The rest of the fix.** A serial means nothing in another cluster, but a rule's date names it everywhere.

- A scan gives `rule_since` for a value that is under a rule with a later date, and a backup keeps that. Other values cost nothing.
- A restore gives that value the serial of the rule with this very date, whether it stages a row or sends a put. So does a change of tags, which puts its object again.
- A rule that comes with no serial gets a `restored_serial`. It holds by dates as before, and also for values with that serial, which every new put has. To go by the serial alone would spare the rows of earlier restores.
- A restored rule may have a greater serial and an earlier date than one of the cluster's own. So a restored value gets no serial that would bring it under a rule which spares it, unless the rule in force needs that.

[A limit](../limits.md#a-rule-that-a-leap-has-dated-where-only-dates-are-known) is left.

| Option | Why not |
|---|---|
| Give the rule the stretch of dates that the leap covered, and spare only that | A target in format 5 drops the field, so the two sites' rules would differ for good |
| Say in an attribute whether a value is under the rule | Those may be at their limit, and edits and moves inherit them |
| Put the source's rules into every backup, and compare serials | The backup of a prefix would then need the system range |
| Refuse the rule until that date | A wrong year would then keep the source from expiring too, where now only its copies are late |
| Mark the later values by their dates' milliseconds | One in 1,000 of the leap's values would have the mark, and go early |

**Tests.** `a_rule_holds_in_copies_though_a_leap_has_dated_a_key_of_another_prefix`, seen to fail, and the story after it; `a_mirrored_rule_that_is_dated_ahead_expires_just_the_values_that_it_does_at_its_source`. `a_rule_holds_among_another_cluster_s_rules_though_a_leap_has_dated_one_of_its_own_keys`, and the four in `copied_rules.rs` with a rule that is dated ahead. `a_rule_holds_for_an_archive_from_before_format_7_though_a_leap_has_dated_one_of_its_own_keys` is the limit's, and expected to fail.
