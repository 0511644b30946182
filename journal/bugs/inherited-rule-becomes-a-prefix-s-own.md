# After a switch there and back, an inherited rule is the prefix's own (open)

**Found by** a test of the new copies, before their release.

**How it shows.** A mirrored prefix inherits a rule from a shorter one. After a switch to the second site and back, the first has that rule on the prefix itself. A later change of the outer rule no longer reaches the prefix.

**Cause.** A promotion sets on the prefix what it inherits at the source, since the target may have other outer rules. The mirror back copies that as any rule.

**Until it is fixed,** remove the prefix's rule after the switch back.

**Test.** `a_switch_there_and_back_leaves_an_inherited_rule_inherited` is expected to fail.
