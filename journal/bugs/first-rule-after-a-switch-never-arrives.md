# After a switch, a prefix's first rule never arrived

**Found by** the round's fourth check of the latest fixes.

**How it showed.** After a planned switch, the second site set `--for 1d` and saved an older key. The rule waited for good, as a conflict.

**Cause.** [The bridge](values-overtake-rules-at-a-mirror.md) made the target keep a value that its own clients had written. The whole rule then waited for that version.

**Fix.** The note of records says since when a bridge has made the target keep versions, where it kept none. Those that were replaced since then don't hold that rule up. The mark goes with the wait.

**Test.** `after_a_switch_a_first_rule_does_not_wait_for_the_versions_that_it_has_made_the_target_keep`.

**Cost.** A save from just before the rule may be kept at the target alone, until `for` ends.

**Open.** A nested rule that is set while the bridge stands gets no mark of its own, so both wait for good. The round's last check showed that twice; no test does. To take the wider span's mark was not tried:
it would also excuse versions that an older nested rule of the target's own keeps.

**Ended** by [the new copies](../copies.md). A copy follows no rule, so none has to wait. `after_a_switch_a_target_keeps_no_version_that_was_replaced_just_before_a_first_rule` passes, with the nested rule too.
