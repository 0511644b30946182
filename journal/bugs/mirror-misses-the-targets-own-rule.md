# A mirror destroyed versions that the target's own rule kept

**Found by** the second check of backups and the mirror.

**How it showed.** It did so beneath a wider rule from the source, and under a rule that was wider than its access key.

**Cause.** It compared the target's rules with the copied ones alone, which are not the source's where the target has its own. And a key with a prefix was shown no wider rule.

**Fix.** The comparison has the source's setting in place of each of the target's own. A key is shown what wider rules say of its own keys.

**Test.** The two tests `the_target_s_own_rule_keeps_its_versions_…`.
