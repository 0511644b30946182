# Beside a full disk, each new leader resigned at once

**Found by** the simulator, seed 8757 at the time.

**How it showed.** One node was dead, and a second was full. Three ranges held an election every two seconds, committed nothing, and refused
reads and deletes to the end of the run. A story showed the same with three live nodes, all full, and a round trip of over 0.1 s.

**The cause.** A leader stands aside if nothing has committed for 2 s and a follower is full, so that another may drop the entry that doesn't fit.
Those 2 s also ran while it was no leader. Once it had stood aside, it resigned at the first tick after each election, unless its first entry had
committed by then. In the seed that couldn't happen: the follower took one step of ageing a tick, and there were several.

**The fix.** Only the time in which it has led counts.

**A wrong guess.** That the follower had no room for a put. None was waiting.

**Left as it is.** A follower counts a step that it is sent again against its index's room. That costs one more round of probing.

**The cost.** A leader whose entry really doesn't fit may keep a range waiting for up to 2 s more after each election.

**Test.** `a_new_leader_gets_time_to_commit_beside_full_disks`.
