# One lifecycle's date stopped every restore and mirror

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A date with an offset came to the year 10000. Its get panicked, and `restore` and `mirror` failed. Another lifecycle, with a prefix of 2 MB, left no room for anyone's rules.

**Cause.** S3 set no upper bound on either, though a restore checks the date.

**Fix.** Both are refused. That one stored date is read as the day before.

**Cost.** None.

**Tests.** `a_lifecycle_that_no_backup_could_restore_is_refused`, and the test of the sweep beside it.
