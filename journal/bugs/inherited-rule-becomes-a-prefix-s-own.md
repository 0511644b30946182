# After a switch there and back, an inherited rule was the prefix's own

**Found by** a test of the new copies, before their release.

**How it showed.** A mirrored prefix inherited a rule from a shorter one. After a switch to the second site and back, the first had that rule on the prefix itself. A later change of the outer rule no longer reached the prefix.

**Cause.** A promotion sets on the prefix what it inherits at the source, since the target may have other outer rules. The mirror back copied that as any rule.

**Fix.** Such a rule is marked, and travels as an inherited one. An admin's `rule set` on the prefix ends the mark. Dropping each rule that equals the inherited one would have lost those that were set on purpose.

**Test.** `a_switch_there_and_back_leaves_an_inherited_rule_inherited_unless_it_was_set_meanwhile`, and every pair of tables in `a_promoted_prefix_keeps_and_erases_as_its_source_does_whatever_shorter_prefixes_say`.
