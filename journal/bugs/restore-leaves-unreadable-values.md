# `restore --overwrite` reports success, and leaves unreadable values as they are

**Found by** the round's second check of the operator's tools.

**How it showed.** A cluster of one node lost its drive, and with it 75 of 100 values. `restore --overwrite` of a backup that had them all said "Restored 100 keys", and exited 0.
The same 75 were still unreadable. A standby that was given its whole chain again did the same, and its keys can't be deleted first.

**Cause.** `Among::restore_batch` (`backup/src/restore/among.rs`) counts a key as restored if its row has the backup's version. `stage_values` (`restore/copy.rs`) does likewise, and looks only for the pieces of large values.
A row that is staged with no content would share the lost blob, too.

**Fix.** An equal row counts only once a node has read its value (`Read::Readable`, `backup/src/probe.rs`). A copy stages the others again with their bytes. Among other keys they count as other values, so they are named, and `--overwrite` puts them. An unreadable kept version there is left out, which fails the restore.
A flag in the listing would have been cheaper, but a leader knows only of the damage that it has met.

**Cost.** One request for each equal row, and a read of its value inside the cluster. It needs format 8.

**Test.** `a_restore_replaces_the_unreadable_values_that_have_its_versions_or_fails` and `a_standby_that_is_given_its_chain_again_gets_its_unreadable_values_and_versions_back`, seen to fail.
