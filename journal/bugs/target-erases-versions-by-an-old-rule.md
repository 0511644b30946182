# A target erased versions by a rule that its source had lengthened

**Who found it.** The review of [expiry at copies](../expiry-at-copies.md).

**How it showed.** While the mirror was stopped, a `for` was lengthened at the source, and ran out at the target. `--once` then exited with 0.

**Cause.** A sweep looked only for versions that the source lacks. The target lacks many by design: all that were skipped.

**Fix.** Before the mirror lengthens a rule, it notes up to when the old one has erased. Each version from until then that only the source has is a conflict. `--overwrite` accepts those that were noted before it began.
They can't be brought back, since no write puts a version beneath a newer one.

**Test.** `versions_that_the_target_erased_before_a_longer_rule_arrived_are_conflicts_until_overwrite`.

**Cost.** A skipped version of that age counts too. Nothing is noted if the target's rule is lengthened by hand.
