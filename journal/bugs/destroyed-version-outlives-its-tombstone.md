# A destroyed version stayed once its tombstone had gone

**Found by** the review of the fix that destroys versions after a switch.

**How it showed.** After a switch, a version was destroyed, and a purge took its tombstone. The site that had written the version kept it, and `--once` exited with 0.

**Cause.** With no tombstone, it looks like a version that never reached the other site, which must stay.

**Fix.** The sweep keeps points for the tombstones that it has read. If one is gone, each of the target's own versions that may have reached the source, and that the source lacks, is a conflict.
The operator destroys those that should go, and `--overwrite` keeps the rest. We rejected a list of the versions that had arrived, as it has no bound.

**Test.** `a_version_that_is_destroyed_after_a_switch_is_a_conflict_if_a_purge_has_taken_its_tombstone`.

**Cost.** One field of format 6 in a note. A point is gone with any tombstone, so a purge beside deletes makes such conflicts of skipped saves too.
The round's last check of upgrades met 81 to 113 of those, in two of three runs even though `--once` had succeeded just before the purge: keys went on expiring.

**Ended** by [the new copies](../copies.md). Both sites have the same versions, so a purge only causes a comparison: `the_old_site_follows_at_once_if_all_its_writes_had_left_it`.
