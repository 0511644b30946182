# Three omissions only warned

**Found by** a reading of the code against the rule that whatever is left out fails the command.

**How it showed.** Exit 0, though a mirror had no right to copy rules, or a restore left out access keys, or versions beneath later ones.

**Cause.** Each was an exception to that rule.

**Fix.** Such rules are conflicts, and the restore fails unless `--partial` accepts it. That showed a wrong count: a null version that had been restored with no id was taken for missing.

**Test.** `a_reverse_mirror_leaves_the_rules_that_the_first_one_had_no_right_to_copy`, `no_version_is_restored_on_top_of_a_later_one`, and the test of access keys in `backups.rs`.
