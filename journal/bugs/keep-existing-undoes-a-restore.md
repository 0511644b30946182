# `restore --keep-existing` undid an earlier restore

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** Monday's backup mended 20 keys. Tuesday's, with `--keep-existing`, then deleted 10 and replaced 10.

**Cause.** A restored value that the backup had as a kept version was taken for what an interrupted replay had left, whatever the options.

**Fix.** A replay marks its key while it is under way, and only a marked key is resumed. See [the decision](../replayed-histories.md).

**Test.** `keep_existing_keeps_the_values_that_an_older_backup_has_restored`, and `a_restore_that_was_interrupted_at_an_old_version_goes_on_from_there` for what must still work.
