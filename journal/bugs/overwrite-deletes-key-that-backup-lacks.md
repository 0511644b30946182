# `restore --overwrite` deleted keys that its backup had no value for

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The backup had only old versions of 20 keys, with no marker. Clients' values of those keys were gone, and no delete was reported.

**Cause.** A replay ends with a delete, and assumed that a value or the backup's own delete would follow.

**Fix.** It displaces a value only if one is sure to follow. Otherwise the versions are left out, and that now fails the restore. See [the decision](../replayed-histories.md).

**Cost.** A restore that leaves anything out for lack of rights now fails too, unless it has `--partial`. Two tests that expected success there now expect both.

**Test.** `overwrite_leaves_a_key_of_which_the_backup_has_neither_a_value_nor_a_delete`.
