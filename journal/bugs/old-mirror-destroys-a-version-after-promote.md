# An old mirror destroyed a version after `--promote`

**Found by** the second check of backups and the mirror.

**How it showed.** The link held a request back. It arrived after the promotion, and took the last copy.

**Cause.** The sweep sent a plain `DELETE`, which no fence stops.

**Fix.** It has a ticket, and the range's log refuses it behind a fence.

**Test.** `an_erasure_that_was_held_up_does_not_reach_a_target_that_has_taken_over`.
