# After a rollback of its source, the mirror destroyed the last copies of versions

**Found by** the check of this round's fixes, in its part on the mirror. It was in no release: it lies between two of those fixes.

**How it showed.** The source's folder was put back to a copy. The target's versions 4, 3, 2 and 1 of a key became 4 and 1.

**Cause.** A sweep destroys what the source lacks if the last sweep's point is still good. `recover` ends every point, but a rollback ends only those that saw what it undid.

**Fix.** A sweep tests each part's point too. A part that finds its own gone ends the sweeps' trust before it notes another.

**Test.** `the_versions_that_a_rollback_of_the_source_has_undone_stay_at_the_target`, seen to fail. **Cost.** One short scan for each part, in each sweep and before each 256 erasures.
