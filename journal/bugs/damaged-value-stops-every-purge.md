# One damaged value stops every purge, and nothing names it

**Found by** the round's check of the fixes to the operator's tools.

**How it showed.** With one bad byte in `bob/notes` and no intact copy, `purge --prefix ada/` failed after 30 s and left Ada's deleted value. Release 0.7.0 erased it. `purge`, `status` and `verify` named no key to put again or delete.

**Cause.** Since [an earlier fix](purge-passes-over-an-old-drive.md), an erasure takes no step while any blob that waits for repair has blocks.

**Fix.** An erasure waits for the repair, and then erases all else. It fails at its end, and names the key.

**Test.** `a_purge_erases_all_else_before_it_names_a_value_that_nobody_repairs`.
