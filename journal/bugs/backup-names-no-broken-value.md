# A backup failed at a broken large value, and didn't name it

**Found by** a later check of the operator's tools.

**How it showed.** A large value had lost pieces. Each backup began again ten times, and failed with "unexpected EOF during chunk size line".

**Cause.** A scan that fails midway can only break its connection, and the command passed on just that.

**Fix.** A failure within a large value has its key. One that comes before the key has arrived still has none, and `verify` names the value.

**Rejected.** Leaving the value out: the backup would pass its check, and lack a key.

**Cost.** None.

**Test.** `a_backup_names_the_large_value_at_which_it_always_breaks_off`.
