# An admin's `--once` didn't accept the rules of a running mirror

**Found by** the round's check of the last fixes to copies.

**How it showed.** An `owner`'s mirror had brought a shorter history rule, and was still running. An admin's `--once` succeeded, but in some runs the owner's promotion still failed.

**Cause.** Only the process that leads the rounds writes the settings, and that is the one with the least random id.

**Fix.** No promotion [needs an admin](owner-s-restore-locks-the-cluster.md) any more, so there is nothing to accept in advance. An admin who wants the shorter rule sets it afterwards, or runs the promotion.

**Test.** `an_owner_s_promotion_keeps_as_much_history_as_an_admin_s_rule_and_the_source_did`.
