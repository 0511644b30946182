# `--install-now` puts new keys under outdated rules and policies

**Found by** the round's second check of the operator's tools.

**How it showed.** A full target held up a mirror. The source lengthened an expiry and removed a bucket's public policy, and only then took a contract and a private
object. It was lost, and `--promote --install-now` was run to keep what had arrived. The target deleted the contract by the old rule, and served the object to anyone.
In a first copy, the promoted target had the objects, but no bucket, versioning or rule. The manual warns only of torn batches and moves.

**Cause.** `Rounds::end` (`copy/src/rounds.rs`) copies rules and buckets only when all parts are whole. `seal_as_it_is` (`copy/src/promote.rs`) installs later rows,
and so breaks the invariant that the target's rules are no older than its rows.

**Fix.** A round stages the settings of its cut before any of its rows, merged with those before so that they delete and publish only what all of them would. `--install-now` writes those before it installs a row.
A standby's restore stages them too. See [the decision](../settings-of-a-cut.md).

**Cost.** After `--install-now`, a rule that was shortened meanwhile keeps its longer time, and a policy or lifecycle rule that was changed is missing, until the next seal or until someone sets it.

**Test.** `rows_that_are_installed_with_no_seal_come_under_no_outdated_rule_or_policy` (`cli/tests/cluster/mirror/settings.rs`), and the unit test of `copy/src/settings.rs`.
