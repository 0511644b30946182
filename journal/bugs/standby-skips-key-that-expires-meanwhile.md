# A standby skipped a key whose old value expired during the restore

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 5 of 8,000 keys were missing, after two restores with `--keep-existing` that succeeded.

**Cause.** Any failed condition was taken for another value, also if the key had none.

**Fix.** The put is made again. A large value can't be read again, so there the restore fails.

**Test.** `a_standby_gets_a_key_whose_old_value_goes_just_before_it_is_replaced`.
