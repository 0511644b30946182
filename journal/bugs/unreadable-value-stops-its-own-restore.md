# An unreadable value stops the restore that would replace it

**Found by** the round's second check of the operator's tools.

**How it showed.** A cluster of one node lost its drive. Its values were later than the backup's, and of the same size. `restore --overwrite` began again ten times, and failed with "no replica has an intact copy". It had restored no key.

**Cause.** `Put::whole` (`backup/src/restore/put.rs`) downloads a value whose size and attributes match, to spare a put if it is equal. A failed download fails the archive, even with `--overwrite`.

**Fix.** It first asks whether the value can be read. One that can't differs.

**Test.** `a_restore_replaces_a_later_unreadable_value_of_the_same_size`, seen to fail.
