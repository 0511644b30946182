# `restore --overwrite` leaves a large value that has lost pieces

**Found by** the round's second check of the operator's tools.

**How it showed.** `recover` named a value of 20 MiB as broken. It was restored from a backup with `--overwrite`, as the manual says. The command said "Restored 1 key", and exited 0. A get still gave 503.

**Cause.** `Among::restore_batch` (`backup/src/restore/among.rs`) counts a key as restored if its row has the backup's version. Only the restore of a copy asks whether a large value has its pieces.

**Fix.** As for [unreadable values](restore-leaves-unreadable-values.md): a node reads every piece of an equal large value.

**Test.** `a_restore_replaces_the_unreadable_values_that_have_its_versions_or_fails` has a large value, and was seen to fail.
