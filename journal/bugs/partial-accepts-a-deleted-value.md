# `--partial` accepted a value that the backup had deleted

**Who found it.** The model of two sites (seed 4132).

**How it showed.** A full backup had a marker on top of a key, and the cluster had a client's value there. The restore named the versions that it left out, and exited 0.

**Cause.** Such a delete was counted if it was made, but not if the value had to stay.

**Fix.** It counts as skipped, so it takes `--overwrite` or `--keep-existing`.

**Test.** `partial_does_not_accept_a_value_whose_key_the_backup_has_as_deleted`.

**Cost.** None.
