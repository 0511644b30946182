# A standby destroyed its kept copy of the backup's current value

**Who found it.** The model of two sites.

**How it showed.** Another restore and then a client overwrote a key at a standby. The next restore of changes destroyed the version that was still the source's value, and exited 0.

**Cause.** Beneath a client's value, `prune` took the newest restored version for the backup's current one, and compared the others only with the kept ones.

**Fix.** It also spares the one whose id is the listed value's version.

**Test.** `a_standby_keeps_the_backup_s_current_value_beneath_a_client_s_and_another_restore_s`.

**The second fix.** That left a guess, as a listing had no id for a current value. It kept a destroyed version beneath a client's value. It destroyed the copy of a value that the source had restored or brought back,
and any beneath another restore's current value (seed 3040). A value's line now has its id and date, as a kept version's has. The guess remains only for a backup by release 0.5.0, and for a key that a listing of changes doesn't name.
The model's excuse is gone.

**Wrong guesses.** That a scan gives a current value's id: it does so only with the value, or with `modified_given`. And that the copy was destroyed for no reason. If the source restores an old version over later ones,
the standby's kept copy stood in the way of those. A standby's replay now passes over it.

**A regression,** which a check of that fix found: a copy with no id was not known by its date once a client had brought it back. One function now says when a date counts, for both kinds of line.
The test is `a_standby_keeps_a_buried_copy_with_no_id_that_a_client_had_brought_back`.

**Its tests.** `a_standby_destroys_a_version_beneath_a_value_that_a_client_has_put_there`, `a_standby_keeps_a_buried_copy_of_a_value_that_its_source_had_brought_back` and
`a_buried_copy_with_no_id_stays_for_just_as_long_as_its_source_has_the_value`. `a_standby_follows_a_source_that_has_restored_an_old_version_over_later_ones` guards what worked before.

**Cost.** A listing of 10,000 keys that were put in random order grew from 5.4 to 9.4 bytes a key.
