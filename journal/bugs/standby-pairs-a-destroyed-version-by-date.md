# A standby took a destroyed version for another of the same date

**Who found it.** The check of the fix before, and the model of two sites. No release had it.

**How it showed.** The source destroyed a version that had the date of an older null one. The standby kept it, and destroyed the older one instead if that had no id. It exited 0.

**Cause.** The new `Pairing` gave each line to the first record that fitted, and records come the newest first.

**Fix.** A pairing by date is a guess. It yields to a record with the line's id, then to one that was restored with no id, then to a null version.

**Tests.** `a_destroyed_version_does_not_pass_for_an_older_one_of_its_date_that_has_no_id`, and `a_standby_destroys_the_right_one_of_two_null_versions_with_one_date`.

**A gap in that** (seeds 4133 and 4286). Only restored records were paired, so the line of a client's or a mirror's version stayed free for a guess. Those now take their lines too.
The test is `a_destroyed_version_does_not_pass_for_a_mirrored_one_of_its_date`.

So did the line of a version that was left out (seed 6053). A value that a client dated in format 6 is always restored with its id, so its date no longer counts.
The test is `a_destroyed_version_does_not_pass_for_one_of_its_date_that_was_left_out`.

**Not done.** Restoring every value with its source's id would end the guessing. But a range with an id counts as keeping versions, so each backup of changes there would list every key.

**Cost.** None.
