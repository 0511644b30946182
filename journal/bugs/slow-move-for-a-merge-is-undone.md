# Placement moved a small range back and forth for ever

**Found by** seed 262, which failed with `wrong count`: one range was always moving.

**Cause.** A range moves to its neighbour's nodes so that the two can merge. Their pairing lapsed if that move took longer than a range rests. Balance then moved it back, and they were paired again.

**Fix.** A pairing is renewed while its move lasts.

**Test.** `balance_does_not_undo_a_slow_move_that_was_made_for_a_merge`.
