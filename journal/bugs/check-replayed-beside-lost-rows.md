# `verify` said that replicas disagree, while one was being salvaged

**Found by** the fault test `damage_is_found_and_repaired`, once. A table of one node's index was cut short while `verify` ran. The next `verify` passed.

**Cause.** After a salvage, a replica applies its log once, and then goes back to copying. That log still had the check's entry, so the replica made a digest of its damaged rows.
`verify` was still asking for that check's result, and got it. No read was ever served from those rows.

**Fix.** A replica whose rows may be lost begins no check. `verify` is told that the check is gone.

**Test.** `a_check_that_is_replayed_beside_lost_rows_gives_no_digest`. Without the fix it gets a finished check of 40 keys in 48. The failed run's own digest was not traced row by row.
