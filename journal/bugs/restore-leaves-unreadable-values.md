# `restore --overwrite` reports success, and leaves unreadable values as they are

**Found by** the round's second check of the operator's tools.

**How it showed.** A cluster of one node lost its drive, and with it 75 of 100 values. `restore --overwrite` of a backup that had them all said "Restored 100 keys", and exited 0.
The same 75 were still unreadable. A standby that was given its whole chain again did the same, and its keys can't be deleted first.

**Cause.** `Among::restore_batch` (`backup/src/restore/among.rs`) counts a key as restored if its row has the backup's version. `stage_values` (`restore/copy.rs`) does likewise, and looks only for the pieces of large values.
A row that is staged with no content would share the lost blob, too.

**Open.** `cases/restore-leaves-unreadable-values.py` shows it.
