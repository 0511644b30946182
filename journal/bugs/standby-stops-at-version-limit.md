# A standby stopped at the limit of versions that its source was far from

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** A key had 7,000 versions in each of two backups, 4,000 of them different. Every restore failed, and left an old value.

**Cause.** The standby destroyed the old versions only after it had written the new ones.

**Fix.** It does so before as well.

**Cost.** One more scan of the standby's versions.

**Test.** `a_standby_makes_room_for_a_key_s_new_versions_before_it_writes_them`.
