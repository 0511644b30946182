# A restore deleted the large value that it had just put

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The value's only kept version ended while the backup ran. `restore --overwrite` left the key with no value, and succeeded.

**Cause.** The backup asks whether versions follow a large value outside its scan's point. The restore believed a wrong no, put the value first, and ended the replay with a delete.

**Fix.** The check before a restore finds such values, and they are put last. From a pipe, a large value with an id is held back. If versions still come after a value that was put, they are left out, and the restore fails. See [the decision](../replayed-histories.md).

**Rejected.** Holding back every large value with an id would copy all of a versioned bucket through `TMPDIR`.

**Test.** `a_large_value_is_restored_over_a_version_that_was_destroyed_while_it_was_saved`.
