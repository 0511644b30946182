# A node passed `/readyz` while it was still catching up

**Found by** the round's opening check of the operator's tools. It was 25% full, and had 22 ranges to go. When the next node stopped, 15 ranges were unavailable.

**Cause.** The wait ended for good at any one moment with a short index, and a flash that waits for its drives is short. It also ended at any moment in which the last range had no leader.

**Fix.** A shortage that the drives are about to end counts as room to come. The wait ends for lack of room or of leaders only once that has lasted 3 s, and not while a drive is starting.

**Cost.** A node that is full, or whose ranges have no leader, passes up to 3 s later.

**Test.** `a_flash_that_waits_for_its_drive_ends_neither_readers_points_nor_the_wait_for_its_node`, `a_node_still_counts_as_catching_up_while_its_last_range_elects_a_leader`.
