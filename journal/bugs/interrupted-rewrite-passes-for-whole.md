# After an interrupted restore of a chain, its last backup alone passed on a standby that lacked values

**Who found it.** The round's fourth check of backups.

**How it showed.** `restore 1 2 3 --overwrite` was killed. `restore 3` and `restore 4` then exited 0, and 400 of 400 keys had no value or an old one.

**Cause.** To put a version beneath others, a replay takes the key's value away, and an earlier archive may have to put it back. The note named only the chain's last backup as begun.

**Fix.** It names all of the chain before the first value is written, if the chain has kept versions. A restore that gets to its end takes those back, even if it fails.

**Cost.** One or two more writes of the note.

**Test.** `a_standby_takes_no_changes_alone_after_a_restore_has_stopped_with_a_value_taken_away`.
