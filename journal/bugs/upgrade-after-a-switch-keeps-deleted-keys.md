# After an upgrade, a switched mirror took deletes for conflicts

**Found by** the round's fourth check of the operator's tools.

**How it showed.** Two sites had switched under release 0.5.0. Each key that was deleted during the mirror's one comparison in format 6 stayed at the target, as a conflict.

**Cause.** That comparison doubts the source, which may lack keys that 0.5.0 left out. It used the doubt that follows `recover`, under which even a listed delete proves nothing.

**Fix.** The worker that begins the comparison trusts listed deletes, unless the source loses writes. One that takes the part over can't tell the two doubts apart, and still makes conflicts. That loses nothing, and is said.

**Test.** `a_delete_reaches_a_target_that_is_being_compared_once_more_after_an_upgrade`.

**Cost.** None.
