# A standby destroyed its kept copy of the backup's current value

**Who found it.** The model of two sites.

**How it showed.** Another restore and then a client overwrote a key at a standby. The next restore of changes destroyed the version that was still the source's value, and exited 0.

**Cause.** Beneath a client's value, `prune` took the newest restored version for the backup's current one, and compared the others only with the kept ones.

**Fix.** It also spares the one whose id is the listed value's version.

**Test.** `a_standby_keeps_the_backup_s_current_value_beneath_a_client_s_and_another_restore_s`.

**Still open.** A listing has no id for a current value. If the source had restored that or brought it back, its version is not its id. So the guess must stay too, and may keep a destroyed version.

**Cost.** None.
