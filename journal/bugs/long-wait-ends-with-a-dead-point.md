# A long wait ended with a point that was gone

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** With `changes.keep` at 20 s and `wait=60s`, a point that had just been given got 410.

**Cause.** A wait that nothing woke ended with the point of its first scan.

**Fix.** It scans again after each quarter of `changes.keep`.

**Cost.** None by default, as a wait lasts ten minutes at most.

**Test.** `a_wait_that_outlasts_its_point_ends_with_a_later_one`.
