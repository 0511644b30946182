# A backup in parts lost keys that were moved meanwhile

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 162 of 200 documents had either of their names in a backup that passed its check.

**Cause.** Each part had its own point. A key that moved from a part that was yet to be saved into one that had been was in neither.

**Fix.** The backup ends with a [closing archive](../closing-archive.md) of what has changed since its plan, from one scan.

**Cost.** Backup format 4. What changes during a backup is saved in one stream. Where versions are kept, that also lists every key.

**Test.** The three tests `a_key_that_moves_between_parts_…`, and `a_full_backup_deletes_no_key_that_was_deleted_while_it_was_made`, which guards against a side effect.
