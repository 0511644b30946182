# A point ended at the third stop of all nodes

**Found by** the round's third check of the core. The manual promises four.

**Cause.** A point that was taken just after a stop named the one before, since its range had yet to store the new skip.

**Fix.** The scan has such a range log an entry first, as it did for a fitted point. That costs one entry for each range and stop.

**Test.** `a_point_outlasts_three_stops_of_all_nodes_and_any_number_of_restarts_in_turn` now takes its point just after a stop, and was seen to fail.
