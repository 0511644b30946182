# A mirrored delete erased a null version that the source kept

**Found by** the round's third check of histories.

**How it showed.** Both sites had a named version above a null one, and the target's bucket was suspended. The source deleted the key. The target lost the null version, and `--once` exited with 0.
So it did if the source suspended its bucket and then destroyed the value above a marker.

**Cause.** A mirrored delete doesn't say whether the source made a null marker. So it went by the target's rule, and took the null id.

**Fix.** From format 6 it spares any kept null version. The comparison of versions destroys those that the source lacks.

**Test.** `a_mirrored_delete_under_suspension_spares_a_null_version_that_the_source_keeps`.

**Cost.** Such a version goes at the next comparison, and not at once.
