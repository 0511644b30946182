# A longer `for` made conflicts of versions that the target never had

**Found by** the round's fourth check of the latest fixes.

**How it showed.** Beside a running mirror, a rule's `for` was lengthened. Saves that the mirror had skipped became lasting conflicts, under that rule and under those of longer prefixes.

**Cause.** [The marks of early erasure](target-erases-versions-by-an-old-rule.md) held for every key with their prefix. And they took all that was due for lost, though the source keeps a due version for a while.

**Fix.** A key goes by its longest prefix's mark. A rule that arrives within 10 s of the last read of the old one leaves none. Under `every`, another version of the same period will do.

**Tests.** Those in `mirror/erased.rs`.

**Cost.** Versions that fall due in those seconds may go at the target unreported. After a stop, the mirror still can't tell a skipped save from an erased one, and counts both.

**Ended** by [the new copies](../copies.md). A copy erases nothing by itself: `a_target_erases_nothing_by_a_rule_that_its_source_has_lengthened_meanwhile`.
