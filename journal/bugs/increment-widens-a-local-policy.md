# An increment replaced a narrower policy with the backup's

**Found by** the round's check of the last fixes to copies.

**How it showed.** Release 0.7.0 had restored a bucket with a policy for `docs/*`, and the operator had narrowed that to `docs/pub/*`. The next increment put the wider one back, and succeeded. Release 0.7.0 leaves it.

**Cause.** With no digests in the note, `following` lets any policy replace any other. It only keeps a bucket that has none from getting one.

**Open.** It has no case, since it needs the earlier release.
