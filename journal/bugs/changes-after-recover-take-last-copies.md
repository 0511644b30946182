# After `recover`, a restore or an expiry at the source took the last copies at the target

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 50 conflicts were replaced by older values, or deleted.

**Cause.** Any change at the source was trusted, and only differences were doubted.

**Fix.** A key in doubt yields only to a later date, whatever brought it up. The note has up to 128 such keys' digests, so that other keys' deletes still pass after a restart.

**Cost.** A delete at the source no longer settles such a conflict. A key that is deleted there before it has been compared becomes one.

**Test.** `after_recover_neither_an_older_value_nor_a_delete_at_the_source_takes_a_last_copy`.
