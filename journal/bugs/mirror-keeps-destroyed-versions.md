# A mirror's target kept the versions that its source had destroyed

**Found by** the round's opening check of the manual's caveats, in release 0.5.0.

**How it showed.** It served 20 of 20, after `--once` had succeeded.

**Cause.** No scan of changes tells of a version's destruction.

**Fix.** A sweep compares the sites' versions, and destroys the mirrored ones that the source lacks. The source may also have lost a version, or never kept it. So they go only if the last sweep left none, and `recover` has not run since. Otherwise they are conflicts.

**Cost.** A listing of all versions at both sites, also at the end of `--once`.

**Test.** `a_version_that_is_destroyed_at_the_source_goes_at_the_target`, and two beside it for what must stay.
