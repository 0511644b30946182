# A backup of a standby may have half of a restore (open)

**Found by** reading the fix for [a mirror's target](mirror-of-a-mirror-is-torn.md). It has not been seen.

**How it would show.** A backup or a mirror of a copy has half of a batch, or a moved value under neither name.

**Cause.** A copy installs a round range by range. A reader of a mirror's target learns of that from its notes. But a standby's install leaves no such note, and an access key for a longer prefix than the mirror's can't read them.

**Test.** None.
