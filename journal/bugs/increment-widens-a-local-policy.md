# An increment replaced a narrower policy with the backup's

**Found by** the round's check of the last fixes to copies.

**How it showed.** Release 0.7.0 had restored a bucket with a policy for `docs/*`, and the operator had narrowed that to `docs/pub/*`. The next increment put the wider one back, and succeeded. Release 0.7.0 leaves it.

**Cause.** With no digests in the note, `following` lets any policy replace any other. It only keeps a bucket that has none from getting one.

**Fix.** With no digests, a bucket follows only if the backup has no policy for it, or the same one (`may_publish`).

**Cost.** If the source changes a policy between a restore by release 0.7.0 and the next, the operator must set it too.

**Test.** `a_bucket_of_which_release_0_7_0_has_noted_nothing_may_lose_its_policy_but_gets_no_other`.
