# `status` and `restore` said nothing of held access keys and policies

**Found by** the round's check of the fixes to `recover`.

**How it showed.** After `recover` in a cluster with no rules, or the restore of a backup from then, keys got 401 and policies allowed nothing, under `HEALTHY`.

**Cause.** The status told only of unconfirmed rules, and a restored hold has no mark in the system range.

**Fix.** The front end counts the held records in its copies of the two tables. `status` shows that, and `restore` warns of it.

**Test.** `a_restore_and_the_status_tell_of_a_policy_that_is_held_since_recover`.
