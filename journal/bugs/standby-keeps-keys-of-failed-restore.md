# A standby kept the keys of a restore that had failed

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** It took a sibling of that backup, and served 20 deleted keys.

**Cause.** The note was written only at a restore's end.

**Fix.** A restore first notes that it has begun. Changes are then taken only in a chain with that backup.

**Test.** `a_standby_takes_no_sibling_of_a_backup_whose_restore_has_failed`.
